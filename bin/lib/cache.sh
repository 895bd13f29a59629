# shellcheck shell=bash
# The JVM's ahead-of-time caches, one for each KIND of process: client, server or ledger. Sourced by bin/epochstore after it has
# set root_directory, cache_directory and jar.

# Sets cache_file to the cache of KIND $1 for the present architecture, JDK, program and options. The file may not exist. Its
# name starts with cache_prefix, which only this architecture's caches share, since machines may share a home directory.
locate_cache() {
  local key
  key=$({
    stat -L -c '%n %s %Y' "${jar:?}" "$JAVA_HOME"/lib/*/libjvm.* "${root_directory:?}/conf/${1/ledger/server}-jvm.options"
    cat "$JAVA_HOME/release"
  } | sha256sum)
  cache_prefix=${cache_directory:?}/$1-$HOSTTYPE
  cache_file=$cache_prefix-${key:0:16}.aot
}

# Creates the client cache, whose name is in cache_file. The log stays in cache_file.d if that fails.
create_client_cache() {
  mkdir -p "$cache_file.d" &&
    "$JAVA_HOME/bin/java" "@$root_directory/conf/client-jvm.options" "-XX:AOTCacheOutput=$cache_file.d/cache" -cp "$jar" \
      io.epochstore.cli.training.CommandTraining </dev/null &>"$cache_file.d/log" &&
    sync "$cache_file.d/cache" && rm -f "$cache_prefix"-*.aot && mv "$cache_file.d/cache" "$cache_file" && rm -r "$cache_file.d"
}

# Adds the client cache to jvm_options, or starts the only attempt to create it for later commands.
use_client_cache() {
  locate_cache client
  if [[ -f $cache_file ]]; then
    jvm_options+=("-XX:AOTCache=$cache_file" -Xlog:aot=off -Xlog:cds=off)
  else
    (mkdir -p "$cache_directory" && mkdir "$cache_file.d" && renice 10 "$BASHPID" &&
      create_client_cache) </dev/null &>/dev/null &
  fi
}

# Runs the training class $1 with the output directory $2, and creates the servers' caches from the recordings there.
create_server_caches() {
  local kind pid pids=() status=0 java=("$JAVA_HOME/bin/java" "@$root_directory/conf/server-jvm.options" -cp "$jar")
  "${java[@]}" -XX:TieredStopAtLevel=1 "io.epochstore.cli.training.$1" "$2" || return
  for kind in ledger server; do
    "${java[@]}" -XX:AOTMode=create "-XX:AOTConfiguration=$2/$kind.recording" "-XX:AOTCache=$2/$kind.aot" &
    pids+=($!)
  done
  for pid in "${pids[@]}"; do
    wait "$pid" || status=1
  done
  ((status == 0)) || return
  for kind in ledger server; do
    locate_cache "$kind"
    sync "$2/$kind.aot" && rm -f "$cache_prefix"-*.aot && mv "$2/$kind.aot" "$cache_file" || return
  done
}

# Succeeds if a JVM can load both of the servers' caches.
check_server_caches() {
  local kind
  for kind in ledger server; do
    locate_cache "$kind"
    [[ -f $cache_file ]] && "$JAVA_HOME/bin/java" "@$root_directory/conf/server-jvm.options" -XX:-AlwaysPreTouch -XX:AOTMode=on \
      "-XX:AOTCache=$cache_file" -cp "$jar" -version </dev/null &>/dev/null || return
  done
}

# Creates the servers' caches with the training class $1, unless they are intact.
train_servers() {
  local work_directory=$cache_directory/training
  mkdir -p "$cache_directory"
  (
    flock 9
    check_server_caches 9>&- && exit
    echo "epochstore: training the servers' ahead-of-time caches" >&2
    rm -rf "$work_directory" && mkdir "$work_directory" || exit
    create_server_caches "$1" "$work_directory" </dev/null &>"$work_directory.log" 9>&-
    status=$?
    rm -rf "$work_directory"
    ((status == 0)) || echo "epochstore: the training failed; its output is in $work_directory.log" >&2
    exit "$status"
  ) 9>"$work_directory.lock" || return
}

# Sets the variable KIND_cache_file to the cache of KIND $1, or to nothing if there is none.
find_cache() {
  locate_cache "$1"
  [[ -f $cache_file ]] || cache_file=
  printf -v "$1_cache_file" %s "$cache_file"
}
