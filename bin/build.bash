# Builds a source checkout. Sourced by the other scripts in this directory, after java-home.bash.

# Runs Maven on the required JDK in the checkout $1, with the remaining arguments.
run_maven() {
  local checkout=$1 jdk_home
  shift
  jdk_home=$(find_java_home javac) || return
  if ! command -v mvn >/dev/null; then
    echo "twinsite: building needs Maven 3.8 or later (https://maven.apache.org/install.html), but mvn is not on PATH." >&2
    return 1
  fi
  (cd "$checkout" && JAVA_HOME=$jdk_home mvn --batch-mode --no-transfer-progress "$@")
}

# Succeeds if the checkout $1 has no complete build, or a source changed after it.
is_build_stale() {
  local stamp=$1/distribution/target/build.stamp
  [[ ! -f $stamp || -n $(find "$1/pom.xml" "$1"/{,core/,benchmarks/}*/{pom.xml,src/main} -newer "$stamp" -print -quit) ]]
}

# Builds the checkout $1 if it is stale. Concurrent callers wait for one build.
update_build() {
  local target=$1/distribution/target
  is_build_stale "$1" || return 0
  mkdir -p "$target"
  (
    flock 9
    is_build_stale "$1" || exit 0
    echo "Building Twinsite; the first build also downloads its libraries..." >&2
    # Running nodes keep the unlinked jars that they have open.
    rm -rf "${target:?}/lib" "$target/build.stamp"
    if ! run_maven "$1" --threads 1C -Dquick -Dmaven.test.skip -Dassembly.skipAssembly \
      --projects distribution --also-make package >"$target/build.log" 2>&1 </dev/null; then
      tail -n 40 "$target/build.log" >&2
      echo "twinsite: the build failed; see $target/build.log" >&2
      exit 1
    fi
  ) 9>"$target/build.lock"
}
