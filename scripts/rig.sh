#!/usr/bin/env bash
# Starts one machine's part of a test cluster that spans many, with TLS and tokens.
# internal/lab/bench/README.md describes a whole run.
set -euo pipefail

usage() {
	cat >&2 <<'TEXT'
usage: rig.sh control   OPTIONS [-- flags of "cascade control"]
       rig.sh found     OPTIONS
       rig.sh server    OPTIONS [-- flags of "cascade up"]
       rig.sh gateway   OPTIONS [-- flags of "cascade gateway"]
       rig.sh generator OPTIONS [-- flags of "cascade bench"]
       rig.sh recorder  OPTIONS [-- flags of "cascade verify record"]
       rig.sh stop      --out DIR

Every role needs:
  --credentials DIR  the folder that "cascade init" made
  --out DIR          for logs, process ids and a generator's records
  --index I          the machine's number from 0: among the control members, among the
                     servers, or among those of its role in its region
and takes:
  --binary FILE      runs the role (default ./cascade)
  --port P           the first port, the same on all machines (default 7000)
  --bind IP          what a control member, server or gateway listens on (default: its address)

control:    --controls HOST,...  --data DIR
found:      --controls HOST,...     once, when every control member has been started
server:     --controls HOST,...  --data DIR  --addr HOST  --region NAME
            --nodes N --machines M   N nodes in all, dealt out to M servers by --index
            [--echo-binary FILE]     answers pings (default ./cascade)
gateway:    --servers HOST,...   --region NAME  --addr HOST
            At most one on a machine, which may also be a server or a generator.
generator:  --servers HOST,...   --region NAME  --start UNIX-SECONDS  [--parts N]
            [--gateways HOST,...]    its crowd goes through these
recorder:   --servers HOST,...   --region NAME
The servers and gateways that a role is given are those of its own region.

With --inventory FILE and --addr HOST, the file supplies --index, --region, --controls,
--machines, --servers and --parts. It has a line "HOST ROLE REGION" for each machine.

A control member, server or gateway keeps running in the background, until "stop". A generator
stays in the foreground, and writes OUT/REGION-INDEX.part for "cascade bench merge". So does a
recorder, with OUT/REGION-INDEX.history for "cascade verify check".
TEXT
	exit 2
}

declare -A option=([binary]=./cascade [echo-binary]=./cascade [port]=7000)
known=" credentials out index binary port bind controls data addr region nodes machines echo-binary servers gateways start parts inventory "

need() {
	for name; do
		[[ -n ${option[$name]:-} ]] || { echo "rig.sh $role needs --$name" >&2; exit 2; }
	done
}

# read_inventory fills in the options that were not given.
read_inventory() {
	need addr
	local host region own_role peers controls servers seeds=() i
	read -r host own_role region < <(awk -v host="${option[addr]}" '$1 == host' "${option[inventory]}") ||
		{ echo "${option[addr]} is not in ${option[inventory]}" >&2; exit 2; }
	listed() { awk -v role="$1" -v region="${2:-}" '$2 == role && (region == "" || $3 == region) { print $1 }' "${option[inventory]}"; }
	mapfile -t controls < <(listed control)
	mapfile -t servers < <(listed server "$region")
	case $own_role in
	control | server) mapfile -t peers < <(listed "$own_role") ;;
	*) mapfile -t peers < <(listed "$own_role" "$region") ;;
	esac
	for i in "${!peers[@]}"; do [[ ${peers[i]} != "$host" ]] || : "${option[index]:=$i}"; done
	# Each machine starts from four servers of its own, so that none gets a whole region's dials.
	for ((i = 0; i < 4 && i < ${#servers[@]}; i++)); do seeds+=("${servers[(4 * option[index] + i) % ${#servers[@]}]}"); done
	: "${option[region]:=$region}" "${option[machines]:=${#peers[@]}}" "${option[parts]:=${#peers[@]}}"
	: "${option[controls]:=$(IFS=,; echo "${controls[*]}")}" "${option[servers]:=$(IFS=,; echo "${seeds[*]}")}"
}

# with_port LIST OFFSET gives each address of a list the port at that offset.
with_port() {
	local port=$((option[port] + $2))
	echo "${1//,/:$port,}:$port"
}

# background NAME COMMAND... fails if the command does not last a second.
background() {
	local file=${option[out]}/$1
	shift
	"$@" >>"$file.log" 2>&1 </dev/null &
	echo $! >"$file.pid"
	sleep 1
	kill -0 $! 2>/dev/null || { rm "$file.pid"; tail -n 5 "$file.log" >&2; exit 1; }
}

control() {
	need credentials index controls data
	local addrs members=() i=${option[index]}
	IFS=, read -ra addrs <<<"${option[controls]}"
	for n in "${!addrs[@]}"; do members+=("c$n=$(with_port "${addrs[n]}" 1)"); done
	local bind=${option[bind]:-${addrs[i]}}
	background "c$i" "${option[binary]}" control --dir "${option[data]}/c$i" --name "c$i" \
		--credentials "${option[credentials]}/control" --members "$(IFS=,; echo "${members[*]}")" \
		--listen "$(with_port "$bind" 0)" --peer-listen "$(with_port "$bind" 1)" "$@"
}

found() {
	need credentials controls
	"${option[binary]}" control found --credentials "${option[credentials]}/node" --control "$(with_port "${option[controls]}" 0)"
}

server() {
	need credentials index controls data addr region nodes machines
	local host=m${option[index]} bind=${option[bind]:-${option[addr]}}
	local nodes=$(((option[nodes] + option[machines] - 1 - option[index]) / option[machines]))
	mkdir -p "${option[data]}/$host" "${option[out]}/$host"
	ln -sfn "$(realpath "${option[out]}/$host")" "${option[data]}/$host/logs"
	background "$host" "${option[binary]}" up --dir "${option[data]}/$host" --host "$host" --nodes "$nodes" \
		--region "${option[region]}" --bind "$bind" --advertise "${option[addr]}" --base-port "${option[port]}" \
		--credentials "${option[credentials]}/node" --control "$(with_port "${option[controls]}" 0)" "$@"
	background "$host-echo" "${option[echo-binary]}" bench echo "$(with_port "$bind" 15)"
}

gateway() {
	need credentials index servers region addr
	local bind=${option[bind]:-${option[addr]}}
	background "g${option[index]}" "${option[binary]}" gateway --addr "$(with_port "${option[servers]}" 16)" \
		--region "${option[region]}" --listen "$(with_port "$bind" 12)" --http "$(with_port "$bind" 13)" \
		--advertise "${option[addr]}" --credentials "${option[credentials]}/gateway" "$@"
}

generator() {
	need credentials index servers region start
	local file=${option[out]}/${option[region]}-${option[index]}
	[[ -z ${option[gateways]:-} ]] || set -- --via "$(with_port "${option[gateways]}" 12)" "$@"
	exec "${option[binary]}" bench --addr "$(with_port "${option[servers]}" 16)" --ping "$(with_port "${option[servers]}" 15)" \
		--credentials "${option[credentials]}/clients/read-write" --region "${option[region]}" \
		--part "$((option[index] + 1))/${option[parts]:-1}" --start "${option[start]}" --out "$file.part" "$@"
}

recorder() {
	need credentials index servers region
	exec "${option[binary]}" verify record --addr "$(with_port "${option[servers]}" 16)" \
		--credentials "${option[credentials]}/clients/read-write" --out "${option[out]}/${option[region]}-${option[index]}.history" "$@"
}

stop() {
	local pids=()
	for file in "${option[out]}"/*.pid; do
		[[ -f $file ]] && pids+=("$(<"$file")") && rm "$file"
	done
	for pid in "${pids[@]}"; do kill "$pid" 2>/dev/null || true; done
	for pid in "${pids[@]}"; do tail --pid "$pid" --sleep-interval 0.1 -f /dev/null; done
}

role=${1:-}
[[ $role =~ ^(control|found|server|gateway|generator|recorder|stop)$ ]] || usage
shift
while (($# > 0)) && [[ $1 != -- ]]; do
	[[ $# -ge 2 && $1 == --* && $known == *" ${1#--} "* ]] || usage
	option[${1#--}]=$2
	shift 2
done
need out
[[ -z ${option[inventory]:-} ]] || read_inventory
mkdir -p "${option[out]}"
"$role" "${@:2}"
