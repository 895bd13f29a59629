# shellcheck shell=bash
# The JVM's ahead-of-time caches, one for each KIND of process: client or server. Sourced by bin/epochstore after it has
# set root_directory, cache_directory and jar.

cpu_key=

# Prints the model and features of the first CPU, for x86 and ARM. A cache holds machine code that may use any of them.
describe_cpu() {
  uname -m
  sed -En '/^$/q; /^(vendor_id|cpu|cpu family|model|model name|stepping|flags|Features|CPU [a-z]+|isa)[[:space:]]*:/p' /proc/cpuinfo 2>/dev/null ||
    uname -n
}

# Sets cache_file to the cache of KIND $1 for the present CPU, JDK, program and options. The file may not exist. Its name
# starts with cache_prefix, which only this CPU's caches share, since machines may share a home directory.
locate_cache() {
  local key
  cpu_key=${cpu_key:-$(describe_cpu | sha256sum)}
  key=$({
    stat -L -c '%n %s %Y' "${jar:?}" "$JAVA_HOME"/lib/*/libjvm.* "${root_directory:?}/conf/$1-jvm.options"
    cat "$JAVA_HOME/release"
  } | sha256sum)
  cache_prefix=${cache_directory:?}/$1-${cpu_key:0:16}
  cache_file=$cache_prefix-${key:0:16}.aot
}

# Creates cache_file of KIND $1 by running the training class $2. The log stays in cache_file.d if that fails.
create_cache() {
  mkdir -p "$cache_file.d" &&
    "$JAVA_HOME/bin/java" "@$root_directory/conf/$1-jvm.options" "-XX:AOTCacheOutput=$cache_file.d/cache" -cp "$jar" \
      "io.epochstore.cli.training.$2" </dev/null &>"$cache_file.d/log" &&
    rm -f "$cache_prefix"-*.aot && mv "$cache_file.d/cache" "$cache_file" && rm -r "$cache_file.d"
}

# Adds the client cache to jvm_options, or starts the only attempt to create it for later commands.
use_client_cache() {
  locate_cache client
  if [[ -f $cache_file ]]; then
    jvm_options+=("-XX:AOTCache=$cache_file" -Xlog:aot=off -Xlog:cds=off)
  else
    (mkdir -p "$cache_directory" && mkdir "$cache_file.d" && renice 10 "$BASHPID" &&
      create_cache client CommandTraining) </dev/null &>/dev/null &
  fi
}

# Creates the server cache unless it exists.
train_servers() {
  locate_cache server
  mkdir -p "$cache_directory"
  (
    flock 9
    [[ -f $cache_file ]] && exit
    echo "epochstore: training the servers' ahead-of-time cache" >&2
    create_cache server ServerTraining 9>&- || {
      echo "epochstore: the training failed; its output is in $cache_file.d/log" >&2
      exit 1
    }
  ) 9>"$cache_directory/training.lock"
}

# Sets server_cache_file to the server cache, or to nothing if there is none.
find_server_cache() {
  locate_cache server
  server_cache_file=
  # shellcheck disable=SC2034
  [[ ! -f $cache_file ]] || server_cache_file=$cache_file
}
