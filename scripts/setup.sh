# Sourced by the other scripts. Whatever is missing goes into .tools/ and .venv/; nothing is installed system-wide.

cd "$(dirname "${BASH_SOURCE[0]}")/.." || exit
tools=$PWD/.tools
export PATH=$tools/bin:$PATH

fail() {
    echo "$*" >&2
    exit 1
}

works() { "$@" >/dev/null 2>&1; }

# Gets uv, then the locked packages. Arguments go to `uv sync`.
set_up_python() {
    if ! works uv --version; then
        echo "Getting uv into .tools/" >&2
        mkdir -p "$tools/bin"
        if works python3 -m pip --version; then
            python3 -m pip install --quiet --disable-pip-version-check --upgrade --target "$tools/uv" uv
        else
            python3 -m venv "$tools/uv" && "$tools/uv/bin/pip" install --quiet uv
        fi || fail "Could not get uv with pip. Install it (https://docs.astral.sh/uv/) and run this again."
        ln -sf ../uv/bin/uv "$tools/bin/uv"
    fi
    UV_PROJECT_ENVIRONMENT=.venv uv sync --quiet --locked "$@"
    export PATH=$PWD/.venv/bin:$PATH
}

# Uses package lists of its own, so that it needs neither root nor an earlier `apt-get update`.
etcd_from_apt() (
    works command -v apt-get || exit
    work=$(mktemp -d) && trap 'rm -rf "$work"' EXIT && cd "$work" && mkdir -p lists/partial cache || exit
    apt=(apt-get -qq -o "Dir::State::Lists=$work/lists" -o "Dir::Cache=$work/cache" -o "APT::Sandbox::User=$(id -un)")
    if ! works "${apt[@]:0:2}" download etcd-server; then
        "${apt[@]}" update || true # An unrelated source may be broken.
        "${apt[@]}" download etcd-server || exit
    fi
    dpkg -x etcd-server_*.deb unpacked && mv unpacked/usr/bin/etcd "$tools/bin/etcd"
)

etcd_from_conda_forge() {
    local conda
    conda=$(command -v micromamba || command -v mamba || command -v conda) &&
        "$conda" create --quiet --yes --prefix "$tools/etcd" --override-channels --channel conda-forge etcd &&
        ln -sf ../etcd/bin/etcd "$tools/bin/etcd"
}

set_up_etcd() {
    works command -v etcd && return
    echo "Getting etcd into .tools/" >&2
    mkdir -p "$tools/bin"
    etcd_from_apt || etcd_from_conda_forge ||
        fail "Could not get etcd with apt or conda. Put etcd 3.4 or later on PATH and run this again."
}
