#!/bin/bash
# One turn of a comparison. It runs in the old build's checkout or the new one's, and `$1` is the new one's.
new=$(realpath "$1"); export LOAD=$new/target/release/examples/load
turn=$(cat /tmp/turn 2>/dev/null || echo 0); echo $((turn + 1)) >/tmp/turn
steal() { awk '/^cpu /{print $9}' /proc/stat; }
go() { # build, settings, rates; all but the first rate are shown
  local build=$1 settings=$2 before=$(steal); shift 2
  env STEP=3 RUNNEL=$build/target/release/runnel $settings timeout 50 "$new/bench/compare/http/run" "$@" >/tmp/out 2>&1
  echo "#$(basename $build) $settings st$(($(steal) - before))"
  awk -v brief="$BRIEF" '/^begin/{n++; next} n > 1 && !(n < last && /stages|batches|threads/) || n == 0 || /read back/ {print}' last=$# /tmp/out | sed -E 's/offered [0-9]+ acked //; s/ \| generator ([0-9.]+).*/ g\1/; s/ max [0-9.-]+//g; s/p(50|99) //g; s/\| (ack|servers) //g; s/retries /r/; s/  (each second.s p99|batches, p50.p99|stages, p50.p99|threads, cores[^:]*): / /; s/acknowledgment/ack/; s/log_//g; s/read back: [0-9]+ acknowledged,//; s/ cores//; s/\/msg//; s/\| //g; s/(answer|receive) [0-9.\/]+ //g' | tr -d '\n' | cut -c1-520; echo
}
B="WRITERS=50"; R="400000 600000 900000"
go "$PWD" "$B" $R
go "$PWD" "" 100000 200000
case $turn in
0) go $new "$B MINW=4" $R; go $PWD "$B STREAMS=1000" 50000 50001 ;;
1) go $new "$B PURGE=10000" $R; go $PWD "$B STREAMS=1000" 50000 50001 ;;
2) go $new "$B HTTPT=4 MINW=3" $R; go $new "HTTPT=5" 100000 200000 ;;
3) go $new "$B TMPDIR=/dev/shm" $R ;;
4) go $new "$B MINW=4 PURGE=10000 HTTPT=5" $R ;;
5) go $new "$B" 900000 900001 1200000 ;;
esac
