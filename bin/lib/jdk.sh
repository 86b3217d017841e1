# shellcheck shell=bash
# Locates a Java installation that is recent enough. Sourced by the scripts in bin/ and .ci/.

readonly REQUIRED_JAVA_VERSION=25

# Succeeds if the installation in $1 has the program $2 and is recent enough. Reads the release
# file, because `java -version` would add a JVM start to every command.
is_usable_java_home() {
  local line
  [[ -x "$1/bin/$2" && -r "$1/release" ]] || return 1
  while IFS= read -r line; do
    if [[ $line =~ ^JAVA_VERSION=\"([0-9]+) ]]; then
      ((BASH_REMATCH[1] >= REQUIRED_JAVA_VERSION))
      return
    fi
  done <"$1/release"
  return 1
}

# Exports JAVA_HOME, or fails with installation instructions.
# $1: the program that is needed, java to run or javac to build.
# $2: optionally, a function that an installation's directory must satisfy too.
select_java_home() {
  local candidate path_program
  path_program=$(command -v "$1") && path_program=$(readlink -f "$path_program")
  for candidate in "${JAVA_HOME:-}" "${path_program%/bin/*}" \
    /usr/lib/jvm/* /usr/java/* /opt/java/* /opt/*jdk* \
    ~/.sdkman/candidates/java/* ~/.jdks/* ~/.jdks/*/lib/jvm \
    /Library/Java/JavaVirtualMachines/*/Contents/Home; do
    if is_usable_java_home "$candidate" "$1" && "${2:-true}" "$candidate"; then
      export JAVA_HOME=$candidate
      return 0
    fi
  done
  cat >&2 <<MESSAGE
error: Tessaline needs JDK $REQUIRED_JAVA_VERSION or later; none is in JAVA_HOME, on PATH or in /usr/lib/jvm.
Install one with any of these commands, then try again:
  sudo apt install openjdk-$REQUIRED_JAVA_VERSION-jdk-headless    (Debian 13, Ubuntu 24.04 or later)
  brew install --cask temurin@$REQUIRED_JAVA_VERSION              (macOS)
  conda create -p ~/.jdks/$REQUIRED_JAVA_VERSION -c conda-forge openjdk=$REQUIRED_JAVA_VERSION
Or unpack an archive from https://adoptium.net and set JAVA_HOME to its directory.
MESSAGE
  return 1
}
