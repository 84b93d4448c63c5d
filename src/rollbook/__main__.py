"""`python -m rollbook`, the same as the `rollbook` command."""

from rollbook.cli.main import main

if __name__ == "__main__":
    main()
