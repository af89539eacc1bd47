#!/bin/bash
# k.sh NAME ENV... -- flags
n=$1; shift; e=(); while [ "$1" != -- ]; do e+=("$1"); shift; done; shift
env "${e[@]}" ./cascade bench "$@" 2>/dev/null | awk -v n=$n '
/^Excess lag/{l=$4"/"$7} /^Reads/{r=$3"/"$6} /^Writes/{w=$3"/"$6; getline; ws=$1} /^Servers/{s=$2; getline; m=$2} /^Checked/{x=$4}
END{print n,"w",w,ws,"lag",l,"r",r,"cores",s,m,"wrong",x}'
