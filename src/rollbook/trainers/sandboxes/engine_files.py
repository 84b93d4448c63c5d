"""Keeping a container's edits of /etc/hosts and /etc/resolv.conf, which its engine mounts and no commit has.

For each file, rollbook's folder in the container has:

    NAME.given   what the engine wrote as the container started
    NAME.saved   what the file held at the last snapshot
"""

from pathlib import PurePosixPath

from rollbook.trainers.sandboxes.contents import OWN_FOLDER

SAVED = {PurePosixPath("etc", name): OWN_FOLDER / f"{name}.saved" for name in ("hosts", "resolv.conf")}
STARTING = OWN_FOLDER / "starting"
"""The driver fills it before each start, and saves neither file until `PUT_BACK` has emptied it."""

PUT_BACK = """\
(
    end='
'
    has() { case $end$1$end in *"$end$2$end"*) ;; *) false ;; esac; }
    for name in hosts resolv.conf; do
        new=$(command -p cat "/etc/$name") old=$(command -p cat "$0/$name.given")
        if saved=$(command -p cat "$0/$name.saved") && [ "$saved" != "$old" ] && [ -w "/etc/$name" ]; then
            {
                printf '%s\\n' "$saved" | while IFS= read -r line; do
                    has "$old" "$line" && ! has "$new" "$line" || printf '%s\\n' "$line"
                done
                printf '%s\\n' "$new" | while IFS= read -r line; do
                    has "$old" "$line" || has "$saved" "$line" || printf '%s\\n' "$line"
                done
            } >"/etc/$name" || exit
        fi
        printf '%s\\n' "$new" >"$0/$name.given" || exit
    done
    : >"$0/starting"
) || exit
"""
"""Runs before the command. Lines that the engine now writes differently, such as its address, are the new."""
