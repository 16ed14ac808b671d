#!/usr/bin/env python3
"""A trial: runs `tokens` with switches that change every few seconds, and prints a dense summary.

run.py PLAN runs the next line of the plan, and prints the next 1,950 characters of all output so far.
A line is: SCENARIO MILLIONS SECONDS FLAGS PERIOD_KNOBS...  or `sh COMMAND`. Several are joined by ` && `.
"""
import collections, glob, json, os, re, subprocess, sys, threading, time
HERE = os.path.dirname(os.path.abspath(__file__)); ROOT = os.path.dirname(HERE)
W = os.environ.get('W', '/dev/shm/runnel-trial'); os.makedirs(W, exist_ok=True); K = W + '/knobs'
out = []
def f(x): return '-' if x is None else 'inf' if x > 1e8 else f'{x:.0f}' if x >= 20 else f'{x:.1f}'
def knobs(s): open(K + '.new', 'w').write(s); os.rename(K + '.new', K)
def sample(parent):
    s = collections.defaultdict(lambda: [0] * 4); per = {}
    for p in glob.glob('/proc/[0-9]*'):
        try:
            st = open(p + '/stat').read().rsplit(') ', 1)[1].split()
            if int(st[1]) != parent and p != f'/proc/{parent}': continue
            for t in glob.glob(p + '/task/*'):
                name, st = open(t + '/stat').read().split(' (', 1)[1].rsplit(') ', 1); st = st.split()
                name = 'gen' if p == f'/proc/{parent}' else 'worker' if name in ('engine', 'runnel') else name
                per[t] = (name, int(st[11]) / 100, int(st[12]) / 100, int(open(t + '/schedstat').read().split()[1]) / 1e9, int(re.search(r'\nwrite_bytes: (\d+)', open(t + '/io').read())[1]) / 1e6, int(st[7]))
        except (OSError, IndexError): pass
    return per, list(map(int, open('/sys/block/vda/stat').read().split()))
def shares(S, a, b):
    s = collections.defaultdict(lambda: [0] * 5)
    for i in range(a, b):
        for t, (n, *v) in S[i + 1][0].items():
            for k in range(5): s[n][k] += (v[k] - S[i][0].get(t, (n, 0, 0, 0, 0, 0))[k + 1]) / (b - a)
    d = [(y - x) / (b - a) for x, y in zip(S[a][1], S[b][1])]
    return s, f'disk w{d[6]/1953:.0f}MB r{d[2]/1953:.0f} x{d[13]/1953:.0f} fl{d[15]:.0f} b{d[9]/10:.0f}%'
ST = 'generator socket mailbox commit log_queue log_sync step output client_read pause whole'.split()
def run(scenario, rate, secs, flags, *periods):
    secs, rate = int(secs), float(rate); flags = flags.split(',')
    for x in glob.glob(K + '*'): os.remove(x)
    cycles = next((int(x[1:]) for x in flags if re.fullmatch(r'x\d+', x)), 0)
    if cycles: import random; kinds = periods[1:]; periods = (periods[0], *[y for _ in range(cycles) for y in random.sample(kinds, len(kinds))])
    base = periods[0]; periods = periods[1:] or ['']; knobs(base + ',' + periods[0])
    sets = [f'measure={secs*len(periods)}s', 'warm_up=8s', 'stages_each_second=true', 'read_back.untouched=0', 'read_back.replayed=0.001']
    if scenario.startswith('tokens'): sets += [f'classes.answers.activities.tokens.per_s={int(rate*950000)}', f'classes.fast.activities.tokens.per_s={int(rate*50000)}']
    sets += [x for x in flags if '=' in x and x[0].islower()] + os.environ.get('SETS', '').split()
    broker = ['--broker', os.environ.get('OLD', '')] if 'old' in flags else []
    p = subprocess.Popen([ROOT + '/target/release/runnel', 'bench', f'{ROOT}/bench/scenarios/{scenario}.toml', '--json', *broker] + [y for x in sets for y in ('--set', x)], stdout=open(W + '/out', 'w'), stderr=open(W + '/err', 'w'), env={**os.environ, 'KNOBS': K, **dict(x.split('=') for x in flags if x[0].isupper())})
    while not os.path.exists(K + '.start') and p.poll() is None: time.sleep(.2)
    if p.poll() is not None: return out.append(open(W + '/err').read()[-300:])
    time.sleep(.1); t0 = int(open(K + '.start').read()) / 1e6; S = []; mono = time.time() - time.monotonic(); n = secs * len(periods); perfs = []
    def perf(*a): perfs.append(subprocess.Popen(['perf', 'record', '-q', *a], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
    if 'blk' in flags: perf('-a', '-k', 'CLOCK_MONOTONIC', '-e', 'block:block_rq_issue,block:block_rq_complete', '-o', W + '/blk', 'sleep', str(t0 + n - time.time()))
    if 'why' in flags: perf('-a', '-k', 'CLOCK_MONOTONIC', '-F', '500', '-e', 'cpu-clock', '-o', W + '/why', 'sleep', str(t0 + n - time.time()))
    for i in range(n + 1):
        time.sleep(max(0, t0 + i - .17 - time.time()))
        if i < n and i % secs == 0: knobs(base + ',' + periods[i // secs])
        time.sleep(max(0, t0 + i - time.time()))
        S.append(sample(p.pid))
        if 'stall' in flags and i in (4, 12):
            nodes = {int(t.split('/')[2]) for t in S[-1][0]} - {p.pid}
            [os.kill(x, 19) for x in nodes]; time.sleep(.15 if i == 4 else .4); [os.kill(x, 18) for x in nodes]
        if 'prof' in flags and i == n - 3: perf('-a', '-F', '499', '-e', 'cpu-clock', '-o', W + '/prof', 'sleep', '2')
    p.wait(); [x.wait() for x in perfs]
    try: r = json.loads(open(W + '/out').read().splitlines()[-1])
    except Exception: return out.append(open(W + '/err').read()[-300:])
    c, ser = r['counters'], r['series']
    out.append(f"#{scenario} {rate} {base} got{r['delivered_per_s']/1e6:.2f} fail{r['sends_failed']} V{r['violations']} p50 {f(r['deliver_p50_ms'])} ww{f(r['worst_window_p99_ms'])} {r['broker_cpu_us_per_msg']:.2f}us {r['disk_bytes_per_msg'] or 0:.0f}B st{r['steal_cores']:.2f} el{r['elections']} w{r['counters_at_end']['workers']} fresh{c['segments_fresh']}/{c['segments_from_spares']} ck{c['checkpoints']} rss{r['broker_rss_bytes']>>20}")
    def st(x, k, q): return x.get('stages', {}).get(k, {}).get(q, 0)
    if len(periods) == 1:
        out.append(' '.join(f"{k[:3]+k[4:5]}{'/'.join(f(st(r,k,q)) for q in ('mean_ms','p50_ms','p99_ms'))}" for k in ST))
        s, d = shares(S, 0, n); out.append(' '.join(f'{k[:5]}{v[0]:.2f}+{v[1]:.2f}q{v[2]:.2f}w{v[3]:.0f}f{v[4]:.0f}' for k, v in s.items() if sum(v[:4]) > .05) + ' ' + d)
        N = r['delivered_per_s'] * n; 'bytes' in flags and out.append('B ' + ' '.join(f'{k.replace("index_","i").replace("_bytes","")}={c.get(k,0)/N:.1f}' for k in 'log_bytes index_bytes index_record_bytes index_run_bytes index_contents_bytes index_move_bytes relocated_bytes'.split()) + ' /s ' + ' '.join(f'{k[-9:]}={c.get(k,0)/n:.0f}' for k in 'log_syncs rows binds index_records index_runs index_entries index_tombstones calls_applied'.split()))
        if 0: out.append('workers ' + ''.join(chr(48 + (lambda k: k if k < 10 else k + 39)(sum(1 for v in x[0].values() if v[0] == 'worker') // 3)) for x in S[::2]))
        out.append('p99s ' + ' '.join(f(x['p99_ms']) for x in ser))
    elif cycles:
        for name in kinds:
            xs = [x for x, it in zip(ser, periods) if it == name]; m = lambda g, q=.5: sorted(g(x) or 0 for x in xs)[int(len(xs) * q)]; p99 = lambda x: x['p99_ms']
            out.append(f"{name}: {f(m(lambda x:x['p50_ms']))} {f(m(p99,.2))}/{f(m(p99))}/{f(m(p99,.8))} {m(lambda x:x['broker_cpu_us_per_msg']):.1f}us {m(lambda x:x['disk_bytes_per_msg']):.0f}B [" + ' '.join(f(m(lambda x: st(x, k, 'mean_ms'))) for k in ST[:9]) + ']')
    else:
        for i, name in enumerate(periods):
            a, b = i * secs + 1, (i + 1) * secs; xs = ser[a:b]; s, d = shares(S, a, b); m = lambda g: sum(g(x) or 0 for x in xs) / len(xs); p99 = sorted(x['p99_ms'] or 1e9 for x in xs)
            out.append(f"{name}: {m(lambda x:x['delivered_per_s'])/1e6:.2f} {f(m(lambda x:x['p50_ms']))} {f(p99[len(p99)//2])}/{f(p99[-1])} {m(lambda x:x['broker_cpu_us_per_msg']):.1f}us [" + ' '.join(f(m(lambda x: st(x, k, 'mean_ms'))) for k in ST[:9]) + f"] W{s['worker'][0]:.1f}+{s['worker'][1]:.1f}q{s['worker'][2]:.1f} L{s['log'][0]+s['log'][1]:.1f}q{s['log'][2]:.1f} B{sum(s[k][0]+s[k][1] for k in ('checkpoint','compact','tidy')):.1f}" + (f" st{m(lambda x:x['steal_cores']):.1f}" if m(lambda x:x['steal_cores']) > .1 else ''))
    if 'laps' in flags:
        L = [json.loads(l) for l in open(K + '.laps')]; L = [l for l in L if t0 < l[0] < t0 + n]
        for k in (1, 2): out.append(('laps ', 'long ')[k - 1] + ' '.join(f'{name}{sum(l[k][i] for l in L)/1e6/(n-1):.0f}' for i, name in enumerate('mail rnode rcli wcli peer admit tick adv wnode out fin LOG CPU N'.split())))
    slow = [(float(t) - t0, round(float(ms), 1), who[:4] + '.' + what) for t, ms, who, what in map(str.split, open(K + '.slow') if os.path.exists(K + '.slow') else [])]
    longs = [x for x in slow if 'LONG' in x[2] and 0 < x[0] < n]; slow = [x for x in slow if 'LONG' not in x[2]]
    R = [(t - ms / 1e3, t) for t, ms, w in slow if 'ROLL' in w and 0 < t < n]; D = sorted((b - a) * 1e3 for a, b in R) or [0]
    out.append(f'rolls {len(R)} {D[len(D)//2]:.1f}/{D[len(D)*9//10]:.1f}ms together{sum(any(x != y and x[0] < y[1] and y[0] < x[1] for y in R) for x in R)} held' + '/'.join(str(x['disk_bytes_held'] >> 20) for x in ser[2::8]) + ' steal ' + ' '.join(f"{x['steal_cores']:.1f}" for x in ser[2::5]))
    slow = [(t, int(ms), w) for t, ms, w in slow if ms > 8]
    if 'why' in flags:
        spans = collections.defaultdict(list); seen = [collections.Counter(), collections.Counter()]
        for t, ms, w in longs: spans[w.split('LONG')[1]].append((t - ms / 1e3, t, int(ms >= 30)))
        for l in subprocess.run(['perf', 'script', '-i', W + '/why', '--tid', ','.join(spans) or '1', '-F', 'tid,time,ip,sym'], capture_output=True, text=True).stdout.splitlines():
            tid, t, _, *sym = l.split(); t = float(t[:-1]) + mono - t0
            for a, b, k in spans[tid]:
                if a <= t <= b: seen[k][':'.join(x[:12] for x in re.findall(r'\w+', re.sub(r'::h[0-9a-f]{16}', '', ' '.join(sym)))[-2:])] += 2
        for k in (0, 1): out.append(f'why{15+15*k} {sum(ms for _, ms, _ in longs if (ms >= 30) == k)}ms seen{sum(seen[k].values())} ' + ' '.join(f'{a}={b}' for a, b in seen[k].most_common(9)))
        os.remove(W + '/why')
    if 'blk' in flags:
        issued = {}; lat = collections.defaultdict(list)
        for l in subprocess.run(['perf', 'script', '-i', W + '/blk', '-F', 'time,event,trace'], capture_output=True, text=True).stdout.splitlines():
            m = re.search(r'([\d.]+):\s+block:block_rq_(\w)\w+: \S+ (\w+) .*\) (\d+) \+ (\d+)', l)
            if not m: continue
            t, kind = float(m[1]) + mono - t0, m[3][0]; key = (kind, m[4] if kind != 'F' else 0)
            if m[2] == 'i': issued[key] = t
            elif key in issued:
                ms = (t - issued.pop(key)) * 1e3; lat[kind].append(ms)
                if ms > 8: slow.append((t, int(ms), 'dev.' + kind))
        out.append('dev ' + ' '.join(f'{k}{len(v)//n}/s:{sorted(v)[len(v)//2]:.2f}/{f(sorted(v)[len(v)*99//100])}/{f(max(v))}' for k, v in lat.items())); os.remove(W + '/blk')
    if 'bad' in flags:
        tot = collections.defaultdict(list)
        for t, ms, w in slow:
            if 0 < t < n: tot[w].append(ms)
        out.append('slow ' + ' '.join(f'{w}{len(v)}:{sum(v)}^{max(v)}' for w, v in sorted(tot.items(), key=lambda x: -sum(x[1]))[:11]))
        0 and out.append('merges ' + ' '.join(f'{t-ms/1e3:.1f}-{t:.1f}' for t, ms, w in slow if 'MERGE' in w and ms > 200 and 0 < t))
        for i in sorted(range(n), key=lambda i: -(ser[i]['p99_ms'] or 0))[:1]:
            x = ser[i]; ev = {}
            for t, ms, w in slow:
                if t > i and t - ms / 1e3 < i + 1.1 and 'MERGE' not in w and ms > ev.get(w, (0,))[0]: ev[w] = (ms, t)
            out.append(f"@{i} {f(x['p99_ms'])} [" + ' '.join(f(st(x, k, 'p99_ms')) for k in ST[:10]) + f"] rss{(x['broker_rss_bytes']-ser[i-1]['broker_rss_bytes'])>>20:+} x{(S[i+1][1][13]-S[i][1][13])//1953} st{x['steal_cores']:.1f} " + ' '.join(f'{w}{ms}@{t-i:.2f}' for w, (ms, t) in sorted(ev.items(), key=lambda x: -x[1][0])[:6]))
    if 'prof' in flags:
        by = collections.defaultdict(collections.Counter)
        for l in subprocess.run(['perf', 'script', '-i', W + '/prof', '-F', 'comm,pid,ip,sym'], capture_output=True, text=True).stdout.splitlines():
            m = re.match(r'\s*(.*?)\s+(\d+)\s+[0-9a-f]+ (.*)', l)
            if m and m[1] != 'swapper':
                sym = re.sub(r'::h[0-9a-f]{16}|\(.*', '', m[3]); sym = ':'.join(x[:11] for x in re.findall(r'\w+', sym)[-2:]) if '::' in sym else sym[:18]
                by['G' if int(m[2]) == p.pid else 'N'][sym] += 1
        for k, top in (('N', 12), ('G', 12)): out.append(k + ' ' + ' '.join(f'{s}={v/10:.0f}' for s, v in by[k].most_common(top)))
def do(line):
    for part in line.split(' && '):
        if part.startswith('sh '): out.append(subprocess.run(part[3:], shell=True, cwd=HERE, capture_output=True, text=True).stdout.strip())
        elif part.strip():
            try: run(*part.split())
            except Exception as e: out.append(repr(e))
if sys.argv[1] == '-':
    do(sys.argv[2]); print('\n'.join(out))
else:
    i = int(open(W + '/n').read()) if os.path.exists(W + '/n') else 0; open(W + '/n', 'w').write(str(i + 1))
    do((open(sys.argv[1]).read().splitlines() + [''] * 30)[i])
    text = (open(W + '/spool').read() if i else '') + ''.join(x + '\n' for x in out)
    open(W + '/spool', 'w').write(text[1950:]); print(text[:1950])
