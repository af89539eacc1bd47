#!/bin/sh
# Builds a release archive and its checksum, and prints the archive's path.
# Usage: [GOOS=...] [GOARCH=...] scripts/release.sh [FOLDER]
set -eu

root=$(cd "$(dirname "$0")/.." && pwd)
mkdir -p "${1:-$root/dist}"
out=$(cd "${1:-$root/dist}" && pwd)
stage=$(mktemp -d)
trap 'rm -rf "$stage"' EXIT
cd "$root"

CGO_ENABLED=0 go build -buildvcs=auto -trimpath -ldflags=-s -o "$stage/cascade" ./cmd/cascade
version=$(go version -m "$stage/cascade" | awk '$1 == "mod" { gsub(/[()]/, "", $3); print $3 }')
name=cascade-$version-$(go env GOOS)-$(go env GOARCH)

mkdir "$stage/$name"
mv "$stage/cascade" "$stage/$name"
cp -R docs deploy deploy/regions.json "$stage/$name"
find . -maxdepth 1 \( -name 'README*' -o -name 'LICENSE*' \) -exec cp {} "$stage/$name" \;
tar -C "$stage" -czf "$out/$name.tar.gz" "$name"

cd "$out"
if command -v sha256sum >/dev/null; then sum=sha256sum; else sum='shasum -a 256'; fi
$sum "$name.tar.gz" >"$name.tar.gz.sha256"
echo "$out/$name.tar.gz"
