#!/usr/bin/env python3
"""A trial: run.py 'MILLIONS SECONDS FLAGS KNOBS' ... runs the next of the loads, and prints the next 1,950 characters of all output."""
import collections, glob, json, os, re, subprocess, sys, time
ROOT = os.path.dirname(os.path.dirname(os.path.abspath(__file__)))
W = os.environ.get('W', '/dev/shm/runnel-trial'); os.makedirs(W, exist_ok=True); K = W + '/knobs'
out = []; C = collections.Counter
def f(x): return '-' if x is None else 'inf' if x > 1e8 else f'{x:.0f}' if x >= 10 else f'{x:.1f}'
def sample(parent):
    per = {}
    for p in glob.glob('/proc/[0-9]*'):
        try:
            st = open(p + '/stat').read().rsplit(') ', 1)[1].split()
            if int(st[1]) != parent and p != f'/proc/{parent}': continue
            for t in glob.glob(p + '/task/*'):
                name, st = open(t + '/stat').read().split(' (', 1)[1].rsplit(') ', 1); st = st.split()
                name = 'gen' if p == f'/proc/{parent}' else 'worker' if name in ('engine', 'runnel') else name
                per[t] = (name, int(st[11]) / 100, int(st[12]) / 100, int(open(t + '/schedstat').read().split()[1]) / 1e9, int(st[7]))
        except (OSError, IndexError): pass
    return per
def shares(S, a, b):
    s = collections.defaultdict(lambda: [0] * 4)
    for i in range(a, b):
        for t, (n, *v) in S[i + 1].items():
            for k in range(4): s[n][k] += (v[k] - S[i].get(t, (n, 0, 0, 0, 0))[k + 1]) / (b - a)
    return ' '.join(f'{k[:4]}{v[0]:.1f}+{v[1]:.1f}q{v[2]:.1f}f{v[3]:.0f}' for k, v in s.items() if sum(v[:3]) > .1)
ST = 'generator socket mailbox commit log_queue log_sync step output client_read pause'.split()
def short(sym):
    sym = re.sub(r'::h[0-9a-f]{16}|\(.*|<[A-Z,a-z ]*>|\.(isra|part|llvm).*', '', sym)
    return ':'.join(x[:14] for x in re.findall(r'\w+', sym)[-2:]) if '::' in sym else sym[:22]
import ctypes, struct, random
def sched(tid, policy=0, nice=0, us=0): ctypes.CDLL(None).syscall(314, tid, ctypes.create_string_buffer(struct.pack('IIQiIQQQ', 48, policy, 0, nice, 0, us * 1000, 0, 0), 48), 0)
ALL = {}
def mode(per, m):
    open(K + '.new', 'w').write('' if 'own' in m else 'c=1'); os.rename(K + '.new', K)
    for t, (name, *_) in per.items() if 'own' not in m and m != 'off' else ():
        tid = int(t.split('/')[-1])
        if name in ('checkpoint', 'compact', 'tidy'):
            own = sorted(ALL.setdefault(tid, os.sched_getaffinity(tid))); os.sched_setaffinity(tid, own[-(len(own) // 4):] if 'aff' in m else own)
            sched(tid, 5 if 'idle' in m else 3 if 'batch' in m else 0, 10 if 'nice' in m else 0, 20000 if 'long' in m else 0)
        elif name == 'log': sched(tid, us=200 if 'short' in m else 0)
def run(rate, secs, flags='-', knobs='', *kinds):
    periods = [y for _ in range(99) for y in random.sample(kinds, len(kinds))]
    n, rate, flags = int(secs), float(rate), flags.split(',')
    for x in glob.glob(K + '*'): os.remove(x)
    open(K, 'w').write(knobs)
    sets = [f'measure={n}s', 'warm_up=6s', 'stages_each_second=true', 'read_back.untouched=0', 'read_back.replayed=0.001', f'steps=[{rate/2 or 1}]'] + [x for x in flags if '=' in x and x[0].islower()]
    env = {**os.environ, 'KNOBS': K, **dict(x.split('=') for x in flags if x[0].isupper())}
    hogs = [subprocess.Popen(['timeout', str(n + 14), 'sh', '-c', 'while :; do :; done']) for _ in range(40 * ('hogs' in flags))]
    if 'mem' in flags: env['TMPDIR'] = W
    program = os.environ.get('RUNNEL', ROOT + '/target/release/runnel')
    p = subprocess.Popen([program, 'bench', f'{ROOT}/bench/scenarios/{"tokens" if rate else "dense"}.toml', '--json', *os.environ.get('MORE', '').split()] + [f'--set={x}' for x in sets], stdout=open(W + '/out', 'w'), stderr=open(W + '/err', 'w'), env=env)
    while not os.path.exists(K + '.start') and p.poll() is None: time.sleep(.2)
    if p.poll() is not None: return out.append(open(W + '/err').read()[-300:])
    time.sleep(.1); t0 = int(open(K + '.start').read()) / 1e6; S = []; mono = time.time() - time.monotonic(); perf = None
    if 'why' in flags: perf = subprocess.Popen(['perf', 'record', '-q', '-a', '-k', 'CLOCK_MONOTONIC', '-F', '250', '-e', 'cpu-clock', '-o', W + '/why', 'sleep', str(t0 + n - time.time())], stdout=subprocess.DEVNULL)
    for i in range(n + 1):
        time.sleep(max(0, t0 + i - time.time())); S.append(sample(p.pid)); kinds and mode(S[-1], periods[i])
    p.wait(); [(x.terminate(), x.wait()) for x in hogs]; perf and perf.wait()
    try: r = json.loads(open(W + '/out').read().splitlines()[-1])
    except Exception: return out.append(open(W + '/err').read()[-300:])
    c, ser = r['counters'], r['series']
    out.append(f"#{rate} {','.join(flags)} {knobs} got{r['delivered_per_s']/1e6:.2f} fail{r['sends_failed']} V{r['violations']} p50 {r['deliver_p50_ms']:.1f} ww{f(r['worst_window_p99_ms'])} {r['broker_cpu_us_per_msg']:.2f}us st{r['steal_cores']:.2f} el{r['elections']} w{r['counters_at_end']['workers']} ck{c['checkpoints']} rss{r['broker_rss_bytes']>>20}")
    st = lambda x, k, q: x.get('stages', {}).get(k, {}).get(q, 0)
    out.append(' '.join(f"{k[:3]+k[4:5]}{'/'.join(f(st(r,k,q)) for q in ('mean_ms','p99_ms'))}" for k in ST))
    out.append(shares(S, 0, n)); out.append('p99s ' + ' '.join(f(x['p99_ms']) for x in ser))
    for name in kinds:
        at = [i for i in range(n) if periods[i] == name]; m = lambda g, q=.5: sorted(g(ser[i]) or 1e9 for i in at)[int(len(at) * q)]; p99 = lambda x: x['p99_ms']
        q = lambda who: sum(v[3] - S[i].get(t, v)[3] for i in at for t, v in S[i + 1].items() if v[0] == who) / len(at)
        out.append(f"{name}: {m(lambda x:x['p50_ms']):.1f} {f(m(p99,.2))}/{f(m(p99))}/{f(m(p99,.8))} {m(lambda x:x['broker_cpu_us_per_msg']):.2f}us q{q('worker'):.2f}/{q('log'):.2f} com{m(lambda x: st(x, 'commit', 'mean_ms')):.1f}")
    out.append('steal ' + ''.join(str(min(9, int(x['steal_cores'] * 4))) for x in ser))
    slow = [(float(t) - t0, float(ms), int(pid), (who[:4] if what == 'bg' else what)) for pid, t, ms, who, what in map(str.split, open(K + '.slow') if os.path.exists(K + '.slow') else [])]
    pids = sorted({x[2] for x in slow}); node = lambda pid: 'abc'[pids.index(pid) % 3]; slow = [x for x in slow if 0 < x[0] < n]
    tot = collections.defaultdict(list)
    for t, ms, pid, w in slow: tot[w.split(':')[0]].append(ms)
    out.append('slow ' + ' '.join(f'{w}{len(v)}:{sum(v):.0f}^{max(v):.0f}' for w, v in tot.items() if 'EVw' not in w))
    out.append('w ' + ' '.join(f'{node(pid)}{w[3:]}@{t:.0f}' for t, ms, pid, w in slow if 'EVw' in w)[:200])
    out.append('merges ' + ' '.join(f'{node(pid)}{t-ms/1e3:.0f}-{t:.0f}' for t, ms, pid, w in slow if w == 'comp' and ms > 500))
    worst = sorted(range(n), key=lambda i: -(ser[i]['p99_ms'] or 1e9))[:1]
    for i in worst:
        x = ser[i]; ev = sorted((e for e in slow if i - .05 < e[0] < i + 1.05 and e[3] not in ('comp', 'tidy', 'chec')), key=lambda e: -e[1])[:5]
        out.append(f"@{i} {f(x['p99_ms'])} [" + ' '.join(f(st(x, k, 'p99_ms')) for k in ST) + f"] st{x['steal_cores']:.1f} " + ' '.join(f"{node(pid)}.{w.split(':')[0]}{ms:.0f}@{t-i:.2f}" for t, ms, pid, w in ev) + ' ' + (shares(S, i, i + 1) if i == worst[0] else ''))
    if 'cnt' in flags: out.append(' '.join(f'{k}={v}' for k, v in c.items() if v and re.search('slow|refus|ration|short|rest|busy|retr|memory', k)) + f" max{[(k, v) for k, v in r.items() if 'max' in k or 'longest' in k]} {[x.get('delivered_max_ms') for x in ser[::2]]} shed{c.get('shed')} {r.get('calls')}".replace("'", '').replace('refused ', ''))
    if perf:
        spans = collections.defaultdict(list); seen = collections.defaultdict(C); total = C()
        for t, ms, pid, w in slow:
            if ':' in w: kind, tid = w.split(':'); kind += '20' if ms >= 20 else ''; spans[tid, int(t)].append((t - ms / 1e3, t, kind)); total[kind] += ms
        names = {}
        for l in subprocess.run(['perf', 'script', '-i', W + '/why', '-F', 'comm,pid,tid,time,ip,sym'], capture_output=True, text=True).stdout.splitlines():
            m = re.match(r'\s*(.*?)\s+(\d+)/(\d+)\s+([\d.]+):\s+\w+ (.*)', l)
            if not m or m[1] == 'swapper': continue
            t = float(m[4]) + mono - t0
            if t < 0: continue
            sym = names.get(m[5]) or names.setdefault(m[5], short(m[5]))
            seen['G' if int(m[2]) == p.pid else m[1] if m[1] in ('log', 'checkpoint', 'compact', 'tidy') else 'W' if int(m[2]) in pids else 'other'][sym] += 4
            for a, b, k in spans.get((m[3], int(t)), ()):
                if a <= t <= b: seen[k][sym] += 4
        for k, v in sorted(seen.items()):
            all = sum(v.values()); top = {'W': 30, 'G': 14, 'other': 4}.get(k, 9)
            out.append(f'>{k} {total[k]:.0f}ms seen{all} ' + ' '.join(f'{a}={100*b/all:.{int(k in "WG")}f}' for a, b in v.most_common(top)))
        os.remove(W + '/why')
i = int(open(W + '/n').read()) if os.path.exists(W + '/n') else 0; open(W + '/n', 'w').write(str(i + 1))
if i + 1 < len(sys.argv):
    try: run(*sys.argv[i + 1].split())
    except Exception as e: import traceback; out.append(traceback.format_exc()[-300:])
text = (open(W + '/spool').read() if i else '') + ''.join(x + '\n' for x in out)
open(W + '/spool', 'w').write(text[1950:]); print(text[:1950])
