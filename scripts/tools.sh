# shellcheck shell=bash
# Sourced by the scripts that need programs from conda-forge. The programs live
# outside the checkout, where the unprivileged user that runs PostgreSQL can
# read them.
tools="${TIDEMARK_TOOLS:-/var/tmp/tidemark-tools-$(id -u)}"

# install NAME PACKAGE... puts packages in $tools/NAME, once.
install() {
  local prefix="$tools/$1"
  shift
  [ -e "$prefix/.installed" ] && return
  command -v micromamba >/dev/null || { echo "micromamba is needed to install $*" >&2; exit 1; }
  rm -rf "$prefix"
  micromamba create --yes --quiet --prefix "$prefix" --channel conda-forge "$@"
  touch "$prefix/.installed"
}

# install_for_clients puts in $tools what builds, checks and runs the Node.js and Python clients, once, and exports its places.
install_for_clients() {
  local node
  node="$tools/node-$(cksum <client/node/package-lock.json | cut -d ' ' -f 1)"
  if [ ! -e "$node/.installed" ]; then
    mkdir -p "$node"
    cp client/node/package.json client/node/package-lock.json "$node"
    (cd "$node" && npm ci --silent --ignore-scripts --no-audit --no-fund)
    touch "$node/.installed"
  fi
  install python python=3.12 pymongo=4.18.2 psycopg=3.3.3 psycopg-pool=3.3.0 setuptools=84.0.0 pip
  install python-linters python=3.11 mypy=2.3.0 ruff=0.16.9
  export TIDEMARK_NODE_MODULES="$node/node_modules" TIDEMARK_PYTHON="$tools/python/bin/python" TIDEMARK_PYTHON_LINTERS="$tools/python-linters/bin"
}
