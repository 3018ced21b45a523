[ -e /tmp/ran ] && exit 0; [ -e trial.sh ] || exit 0
touch /tmp/ran; grep -m1 "model name" /proc/cpuinfo | cut -c13-
T=build/wire_transport_perf
t() { for i in 1 2 3; do env "$@" | grep -oE "[0-9.]+ GB/s" | cut -d' ' -f1; done | sort -n | tr '\n' ' '; echo; }
echo -n "old "; t ../start/$T 2 512MiB 2048
echo -n "oldmac "; t ../start/$T 2 512MiB 2048 mac
for k in plain x mac; do echo -n "$k "; t $T 2 512MiB 2048 16 $k; done
for v in HX_BUF=1024 HX_BUF=4096 HX_TURN=128 HX_SEAL=2 HX_SEAL=0; do echo -n "$v "; t $v $T 2 512MiB 2048 16; done
for k in plain x; do echo -n "16MiB $k "; t $T 2 16MiB 64 16 $k; done
TIMEFORMAT="%R %U %S"
for r in 1 2 3; do for v in A=1 HX_SEAL=2 HX_SPIN=300 HX_POOL=16 HX_BUF=1024 "HX_MSG=256 HX_SMALL=300 HX_BUF=600" HX_TRIM=1 "HX_TRIM=1 HX_SPLICE=1"; do
 for j in "strip-small.npz 32 128MiB"; do
 { time env $v build/execute_executor_perf /tmp/n/$j >/dev/null; } 2>&1 | tail -1 | awk '{printf "%.2f/%.0f+%.0f ",$1-2,$2,$3}' >> "/tmp/r-${v// /}"; done
 { time { env $v build/execute_executor_perf /tmp/n/lattice-06-small.npz 32 64MiB & env $v build/execute_executor_perf /tmp/n/lattice-12-small.npz 32 64MiB; wait; } >/dev/null; } 2>&1 | tail -1 | awk '{printf "%.1f+%.1f ",$2,$3}' >> "/tmp/s-${v// /}"
done; done; cd /tmp; grep . r-* s-* | sed 's/HX_//g'
