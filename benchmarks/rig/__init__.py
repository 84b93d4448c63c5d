"""What ruler.py, beside.py and reopening.py share. See docs/contributing/rigs.md."""
