# shellcheck shell=bash
# Keeps a node's JVM options away from the other commands, which inherit them in a container. Sourced by bin/tessaline.

# Prints the system properties among the JVM options $1, except those that claim a node's port or log file.
select_properties() {
  local options=$1 selected='' option_pattern="([^[:space:]\"']|\"[^\"]*\"|'[^']*')+"
  while [[ $options =~ $option_pattern ]]; do
    options=${options#*"${BASH_REMATCH[0]}"}
    case ${BASH_REMATCH[0]} in
      -Dcom.sun.management.* | -Dorg.slf4j.simpleLogger.logFile=*) ;;
      -D*) selected+=" ${BASH_REMATCH[0]}" ;;
    esac
  done
  echo "$selected"
}

# Sets user_options, and appends to the array jvm_options.
add_command_jvm_options() {
  local name
  # The JVM reads these by itself.
  for name in JAVA_TOOL_OPTIONS JDK_JAVA_OPTIONS _JAVA_OPTIONS; do
    [[ -z ${!name:-} ]] || export "$name=$(select_properties "${!name}")"
  done
  [[ -z $user_options ]] || user_options=$(select_properties "$user_options")
  user_options+=" ${TESSALINE_COMMAND_JAVA_OPTS:-}"
  # The JVM prints its warnings to the standard output, which belongs to the command.
  jvm_options+=(-Xlog:disable -Xlog:all=warning:stderr -XX:+DisplayVMOutputToStderr)
}
