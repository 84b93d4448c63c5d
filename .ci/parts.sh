# Sourced by .ci/run. A part is a command whose log is printed as it ends. One that fails stops no other.

logs=$(mktemp -d)
names=()
declare -A pids
export PYTEST_ADDOPTS="--durations=25 ${PYTEST_ADDOPTS:-}"

# part NAME COMMAND... runs beside the rest, unless the machine is so small that it would slow the clusters down.
part() {
    local name=$1
    (
        set +e
        # pytest keeps the failed tests' files of its last three runs in one root, so each part has its own.
        mkdir -p "${PYTEST_DEBUG_TEMPROOT:=${TMPDIR:-/tmp}/ci-$name}" && export PYTEST_DEBUG_TEMPROOT
        TIMEFORMAT="began at $SECONDS s, took %0R s and %0U + %0S s of CPU"
        { time { (set -e && "${@:2}") >"$logs/$name" 2>&1; }; } 2>"$logs/$name.time"
        status=$?
        exec 9>"$logs/printing" && flock 9
        printf '\n######## %s ended at %s s, with status %s\n' "$name" "$SECONDS" "$status"
        grep -avE '^[.sx]+ +\[ *[0-9]+%\]$' "$logs/$name" # Those are lines of progress with no failure.
        exit $status
    ) &
    names+=("$name") pids[$name]=$!
    (($(nproc) >= 12)) || tail --pid $! -f /dev/null
}

# after NAME COMMAND... runs once that part has ended.
after() { tail --pid "${pids[$1]}" -f /dev/null && "${@:2}"; }

# Waits for every part. The summary comes last, where a cut log still has it.
report_parts() {
    local name failed=()
    for name in "${names[@]}"; do wait "${pids[$name]}" || failed+=("$name"); done
    printf '\n######## Summary, after %s s\n' "$SECONDS"
    for name in "${names[@]}"; do printf '%-10s %s\n' "$name" "$(<"$logs/$name.time")"; done
    for name in "${failed[@]}"; do
        printf '\nThe part "%s" failed:\n' "$name"
        { grep -aE '^(FAILED|ERROR) ' "$logs/$name" || tail -n 15 "$logs/$name"; } | cut -c-300 | sed 's/^/    /'
    done
    rm -r "$logs"
    ((${#failed[@]} == 0)) && echo "Every part passed."
}
