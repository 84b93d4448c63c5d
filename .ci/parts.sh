# Sourced by .ci/run. A part is a command whose log is printed as it ends. One that fails stops no other.

logs=$(mktemp -d)
names=()
declare -A pids
export PYTEST_ADDOPTS="--durations=25 ${PYTEST_ADDOPTS:-}"

# part NAME COMMAND... runs beside the other parts of its turn.
part() {
    local name=$1
    (
        set +e
        [[ ! ${own_cores:-} ]] || taskset --pid --cpu-list "$own_cores" $BASHPID >/dev/null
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
}

# Waits for every part so far.
end_turn() {
    local name
    for name in "${names[@]}"; do tail --pid "${pids[$name]}" -f /dev/null; done
}

# part_on_quarter N NAME COMMAND... has that quarter of the cores. If that is under eight, it has a turn of its own.
part_on_quarter() {
    local cores size own_cores=
    read -ra cores <<<"$(python -c 'import os; print(*sorted(os.sched_getaffinity(0)))')"
    size=$((${#cores[@]} / 4))
    ((size < 8)) || own_cores=$(IFS=, && echo "${cores[*]:$1*size:size}")
    part "${@:2}"
    [[ $own_cores ]] || end_turn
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
