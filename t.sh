#!/bin/bash
d=$(mktemp -d); n=$1; shift; ./k.sh $n K_TRACE=$d "$@"; cat $d/bench; grep -h inprimary $d/*; grep -hE 'fsync [0-9/]+\*[0-9]{3}' $d/n* | grep -v inprimary | head -1;  grep -h call $d/n* | head -1; rm -r $d
