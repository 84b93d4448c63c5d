"""Keeping a container's edits of /etc/hosts and /etc/resolv.conf, which its engine mounts and no commit has.

The scripts run in the container, with rollbook's folder as `$0`. For each file, that has:

    NAME.given   what the engine wrote as the container started
    NAME.saved   what the file held at the last snapshot
"""

from rollbook.trainers.sandboxes.contents import OWN_FOLDER

STARTING = {OWN_FOLDER / "starting": b"yes"}
"""The driver writes it before each start. Until `PUT_BACK` has emptied it, `SAVE` does nothing."""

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

SAVE = """\
[ -s "$0/starting" ] || [ ! -e "$0/starting" ] && exit 0
for name in hosts resolv.conf; do
    now=$(command -p cat "/etc/$name")
    saved=$(command -p cat "$0/$name.saved") && [ "$saved" = "$now" ] && continue
    printf '%s\\n' "$now" >"$0/$name.saved" && echo "$name" || exit
done
"""
"""Copies the files to where a commit has them. It prints the names of those that had changed."""
