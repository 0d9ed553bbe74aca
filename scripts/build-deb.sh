#!/usr/bin/env bash
# Packages a `selkie` program of this machine's architecture for Debian, and prints the package's path. Needs dpkg-dev.
set -euo pipefail
umask 022
[[ $# == 2 ]] || { echo "usage: $0 PROGRAM OUTPUT_DIRECTORY" >&2; exit 2; }
mkdir -p "$2"
program=$(realpath --canonicalize-existing "$1")
output_directory=$(realpath "$2")
cd "$(dirname "$0")/.."
work_directory=$(mktemp -d)
trap 'rm -r "$work_directory"' EXIT
root=$work_directory/debian/selkie

install -D "$program" "$root/usr/bin/selkie"
install -D -m 644 -t "$root/usr/lib/systemd/system" deploy/*.service
sed -i -e '1,/^\[Unit\]/{/^#/d}' -e 's|/usr/local/bin/|/usr/bin/|' "$root"/usr/lib/systemd/system/*
install -D -m 644 deploy/debian/sysusers.conf "$root/usr/lib/sysusers.d/selkie.conf"
install -D -m 644 -t "$root/usr/lib/modules-load.d" deploy/selkie-relay.conf
install -D -m 644 -t "$root/usr/share/selkie" deploy/{alerts.yml,dashboard.json,prometheus.yml}
install -D -m 644 -t "$root/usr/share/doc/selkie" docs/*.md
cat LICENSE-MIT LICENSE-APACHE >"$root/usr/share/doc/selkie/copyright"
install -D -t "$root/DEBIAN" deploy/debian/{postinst,prerm}

version=$("$program" --version | cut -d ' ' -f 2)
architecture=$(dpkg --print-architecture)
# dpkg-shlibdeps runs only in a directory that has this file.
touch "$work_directory/debian/control"
dependencies=$(cd "$work_directory" && dpkg-shlibdeps -O "$root/usr/bin/selkie")
sed -e "s/\${Version}/$version/; s/\${Architecture}/$architecture/; s/\${Depends}/${dependencies#*=}/" \
    -e "s/\${Installed-Size}/$(du -sk "$root" | cut -f 1)/" deploy/debian/control >"$root/DEBIAN/control"
package=$output_directory/selkie_${version}_$architecture.deb
dpkg-deb --root-owner-group --build "$root" "$package" >&2
echo "$package"
