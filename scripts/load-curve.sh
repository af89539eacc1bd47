#!/usr/bin/env bash
# Measures the slice at several multiples of its load, or draws the result.
#
#   scripts/load-curve.sh measure ./cascade >>load-curve.csv   # once for each run; needs jq
#   scripts/load-curve.sh plot <load-curve.csv >load-curve.svg   # needs gnuplot
set -euo pipefail

measure() {
	for scale in 0.01 0.25 0.5 1 2 3; do
		# A run whose requests fail exits 1, and still belongs on the curve.
		{ "$1" bench --slice --keys 100000 --duration 8s --scale "$scale" --json 2>/dev/null || true; } |
			jq -r --argjson scale "$scale" '[$scale, .lag.excess.p99_ms, .reads.latency.p99_ms, .writes.latency.p99_ms,
				(.servers.cores, .generator_cores | . * 100 | round / 100), .held] | @csv'
	done
}

plot() {
	data=$(mktemp)
	trap 'rm -f "$data"' EXIT
	cat >"$data"
	gnuplot <<-PLOT
		set terminal svg size 720,400 font "sans-serif,13" background "white"
		set datafile separator ","
		set xlabel "Multiple of the slice's load"
		set ylabel "p99 in ms (a point for each run)"
		set logscale y
		set xrange [-0.1:3.1]
		set yrange [0.5:250]
		set ytics (0.5, 1, 2, 5, 10, 20, 50, 100, 200)
		set grid
		set key top left
		plot "$data" using 1:4 title "Write" pointtype 5, "" using 1:3 title "Read" pointtype 9, "" using 1:2 title "Excess lag" pointtype 7
	PLOT
}

case ${1:-} in
measure) measure "${2:?name the cascade binary}" ;;
plot) plot ;;
*) sed -n '2,5s/^# \?//p' "$0" >&2 && exit 2 ;;
esac
