# shellcheck shell=bash
# Sourced by the scripts in bin/ in a checkout, after they have set root_directory and sourced jdk.sh.

build_directory=${root_directory:?}/.build
# shellcheck disable=SC2034 # The scripts that source this file use it.
conda_packages=(bazel=9.0.0 sccache=0.11.0 rclone=1.73.3)

# Installs the Debian package of each PROGRAM:PACKAGE argument whose program is not on PATH. PROGRAM may also be
# the absolute path of any file of the package.
install_missing_packages() {
  local pair packages=() privilege=()
  for pair in "$@"; do
    [[ $pair == /* && -e ${pair%%:*} ]] || PATH=$PATH:/usr/sbin type -P "${pair%%:*}" >/dev/null || packages+=("${pair#*:}")
  done
  ((${#packages[@]} > 0)) || return 0
  ((EUID == 0)) || privilege=(sudo)
  echo "epochstore: installing ${packages[*]}" >&2
  if ! type -P apt-get >/dev/null || ! {
    "${privilege[@]}" apt-get update -qq &&
      "${privilege[@]}" env DEBIAN_FRONTEND=noninteractive \
        apt-get install -y -qq -o DPkg::Lock::Timeout=300 --no-install-recommends "${packages[@]}"
  } >&2; then
    exit_with_error "cannot install these packages with apt-get; install them and try again: ${packages[*]}"
  fi
}

# Installs what building and testing the Python package needs, for Debian's Python.
install_python_packages() {
  local pair pairs=()
  for pair in fsspec google/protobuf:protobuf grpc:grpcio numpy pip pytest setuptools tqdm wheel; do
    pairs+=("/usr/lib/python3/dist-packages/${pair%:*}:python3-${pair#*:}")
  done
  install_missing_packages "${pairs[@]}"
}

# Installs the PROGRAM=VERSION arguments from conda-forge into the user's cache, and appends that to PATH. Does nothing if
# all programs are on PATH, and fails if there is no installer.
install_conda_packages() {
  local prefix installer
  type -P "${@%%=*}" >/dev/null && return
  prefix=${XDG_CACHE_HOME:-$HOME/.cache}/epochstore/tools-$(sha256sum <<<"$*" | cut -c1-16)
  PATH=$PATH:$prefix/bin
  [[ -f $prefix/installed ]] && return
  installer=$(type -P micromamba || type -P mamba || type -P conda) || return
  echo "epochstore: installing $* from conda-forge in $prefix" >&2
  mkdir -p "${prefix%/*}"
  (
    flock 9
    [[ -f $prefix/installed ]] && exit
    rm -rf "$prefix"
    "$installer" create --yes --quiet --prefix "$prefix" --override-channels --channel conda-forge "$@" >&2 &&
      touch "$prefix/installed"
  ) 9>"$prefix.lock" || exit_with_error "cannot install these packages with $installer: $*"
}

# Prints the files that the program is built from, each with the find(1) format $1.
list_source_files() {
  (cd "$root_directory" && find pom.xml .mvn conf ./*/pom.xml testing/*/pom.xml ./*/src/main -type f -printf "$1")
}

# Sets lib_directory to the jars of the present sources, and builds them if needed. Each version of the sources has its
# own directory, which never changes, so a build cannot disturb a running process.
prepare_lib_directory() {
  local fingerprint
  fingerprint=$(list_source_files '%p %s %T@\n' | sha256sum)
  lib_directory=$build_directory/lib-${fingerprint:0:16}
  [[ -d $lib_directory ]] && return
  mkdir -p "$build_directory"
  (
    flock 9
    [[ -d $lib_directory ]] || build_jars 9>&-
  ) 9>"$build_directory/lock"
}

# Builds in a copy of the sources, so that a Maven run in the checkout is not disturbed either.
build_jars() {
  local work_directory=$build_directory/work
  install_missing_packages mvn:maven
  echo "epochstore: building; the first build also downloads the dependencies" >&2
  rm -rf "$work_directory"
  mkdir "$work_directory"
  list_source_files '%p\0' | (cd "$root_directory" && xargs -0 cp --parents -t "$work_directory")
  (cd "$work_directory" && mvn -B -q -T 1C -pl cli -am -Dmaven.test.skip -Dstyle.color=never package && desugar_jars cli/target/lib) \
    >"$build_directory/build.log" 2>&1 </dev/null || {
    tail -n 40 "$build_directory/build.log" >&2
    exit_with_error "the build failed; its output is in $build_directory/build.log"
  }
  delete_unused_builds
  mv "$work_directory/cli/target/lib" "$lib_directory"
  rm -rf "$work_directory"
}

# Rewrites the project's jars in the directory $1, so that the program generates no class at run time. See
# journal/build-time-classes.md.
desugar_jars() {
  mkdir "$1/desugared" &&
    "$JAVA_HOME/bin/java" -XX:+UseSerialGC -XX:TieredStopAtLevel=1 -cp "$1/epochstore-cli.jar" \
      io.epochstore.cli.desugar.JarDesugarer "$1/desugared" "$1"/epochstore-*.jar &&
    mv "$1"/desugared/*.jar "$1" && rmdir "$1/desugared"
}

# Keeps the newest build, which a command may be about to run, and every build that a process has open.
delete_unused_builds() {
  local directory open_files
  open_files=$(find /proc/[0-9]*/fd -lname "$build_directory/lib-*" -printf '%l\n' 2>/dev/null || true)
  find "$build_directory" -maxdepth 1 -name 'lib-*' -printf '%T@ %p\n' | sort -rn | tail -n +2 |
    while read -r _ directory; do
      [[ $open_files == *"$directory/"* ]] || rm -rf "$directory"
    done
}
