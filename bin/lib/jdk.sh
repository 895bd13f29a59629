# shellcheck shell=bash
# Sourced by the scripts in bin/.

exit_with_error() {
  echo "epochstore: $*" >&2
  exit 1
}

# Succeeds if directory $1 holds Java 25 or later, with the program $2.
is_suitable_java_home() {
  local release
  [[ -x $1/bin/$2 && -r $1/release ]] || return 1
  release=$(<"$1/release")
  [[ $release =~ JAVA_VERSION=\"([0-9]+) ]] && ((BASH_REMATCH[1] >= 25))
}

# Exports JAVA_HOME for a Java 25 that has the program $1 (java or javac), or exits with instructions.
export_java_home() {
  local candidate program_on_path
  program_on_path=$(type -P "$1") && program_on_path=$(readlink -f "$program_on_path")
  for candidate in "${JAVA_HOME:-}" "${program_on_path%/bin/*}" /usr/lib/jvm/*25* /usr/lib/jvm/* /usr/java/* \
    /opt/java/* /opt/jdk* "${HOME:-}"/.sdkman/candidates/java/* "${HOME:-}"/.jdks/* "${CONDA_PREFIX:-}/lib/jvm"; do
    if is_suitable_java_home "$candidate" "$1"; then
      export JAVA_HOME=$candidate
      return
    fi
  done
  exit_with_error "found no JDK 25 in JAVA_HOME, on PATH or under /usr/lib/jvm. Install one, for example with
  sudo apt-get install openjdk-25-jdk-headless    (Debian 13, Ubuntu 24.04 and later)
  sudo dnf install java-25-openjdk-devel          (Fedora, RHEL)
  conda install -c conda-forge openjdk=25
or unpack Eclipse Temurin 25 and set JAVA_HOME to its directory."
}
