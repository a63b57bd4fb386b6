# shellcheck shell=bash
# Functions that ./trivet and bin/trivet share.

exit_with_error() {
  echo "error: $1" >&2
  exit 1
}

# Prints the directory of a JDK 25, or else of a later one, even if the default java is older.
# Before 25.0.3 and 26.0.1, a virtual thread can stay parked for ever (JDK-8369227).
find_java_home() {
  local candidates=("${JAVA_HOME:-}") java_path directory version later_home=
  if java_path=$(command -v java); then
    candidates+=("$(dirname "$(dirname "$(readlink -f "$java_path")")")")
  fi
  candidates+=(/usr/lib/jvm/* /usr/lib64/jvm/* /usr/java/* /opt/* /opt/java/* /usr/local/*
    "${HOME:-}"/.sdkman/candidates/java/* "${HOME:-}"/.jdks/*
    /Library/Java/JavaVirtualMachines/*/Contents/Home)
  for directory in "${candidates[@]}"; do
    [[ -x $directory/bin/java && -r $directory/release ]] || continue
    if grep -qE '^JAVA_VERSION="(25|25\.0\.[0-2](\.[0-9]+)?|26|26\.0\.0)["+-]' "$directory/release"; then
      continue
    fi
    version=$(sed -n 's/^JAVA_VERSION="\([0-9]*\).*/\1/p' "$directory/release")
    if ((${version:-0} == 25)); then
      echo "$directory"
      return
    elif ((${version:-0} > 25)); then
      later_home=${later_home:-$directory}
    fi
  done
  [[ -n $later_home ]] ||
    exit_with_error "found no JDK 25.0.3 or later (for JDK 26: 26.0.1); install one, or set JAVA_HOME to it"
  echo "$later_home"
}
