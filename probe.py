#!/usr/bin/env python3
"""probe.py 'KNOBS;KNOBS' SECONDS SCENARIO [bench args]: switches the running nodes' knobs for each period. v=1 prints timers, perf=1 profiles."""
import sys,os,subprocess,threading,time,json,glob,collections,re
P=f'/dev/shm/probe{os.getpid()}';K=sys.argv[1].split(';');D=int(sys.argv[2])
def knobs(k): open(P+'.k','w').write(os.environ.get('B','')+','+k);os.rename(P+'.k',P+'.knobs')
knobs(K[0])
p=subprocess.Popen([os.path.dirname(os.path.abspath(__file__))+'/target/release/runnel','bench',f'scenarios/{sys.argv[3]}.toml','--json','--set','read_back.untouched=0','--set','read_back.replayed=0.001','--set','warm_up=4s','--set',f'measure={D*len(K)}s',*sys.argv[4:]],stdout=open(P+'.out','w'),stderr=subprocess.PIPE,text=True,env={**os.environ,'PROBE':P})
t0=[];err=[]
def rd():
    for l in p.stderr:
        err.append(l)
        if 'measuring' in l and not t0: t0.append(time.time()-1)
threading.Thread(target=rd,daemon=True).start()
def read(f):
    try: return open(f).read()
    except Exception: return ''
def below(pid):
    kids=[k for f in glob.glob(f'/proc/{pid}/task/*/children') for k in read(f).split()]
    return kids+[x for k in kids for x in below(k)]
def nodes():
    par={d[6:]:(read(d+'/stat').rsplit(')',1)[-1].split()+['',''])[1] for d in glob.glob('/proc/[0-9]*')}
    return ['/proc/'+k for k in par if str(p.pid) in (par[k],par.get(par[k])) and '\0serve\0' in read(f'/proc/{k}/cmdline')]
S=[];last={};ns=[];tot=collections.Counter();perf=None;began=time.time()
while p.poll() is None:
    if not t0: ns=nodes()
    for n in ns:
        for d in glob.glob(n+'/task/*'):
            v=read(d+'/schedstat').split();c=read(d+'/comm').strip().replace('engine','worker')
            if v:
                v=list(map(int,v));o=last.get(d,[0,0,0]);last[d]=v
                for i in range(2): tot[c,i]+=v[i]-o[i]
    tot['steal',2]=int(read('/proc/stat').split()[8])*1e7
    for j,v in enumerate(read('/sys/block/vda/stat').split()): tot[j,3]=int(v)*1e9
    S.append((time.time(),tot.copy()))
    if t0:
        i=min(len(K)-1,int((time.time()-t0[0])/D));knobs(K[i])
        if 'perf=' in K[i] and not perf: perf=subprocess.Popen(['perf','record','-q',*(['--call-graph','dwarf,1024'] if 'perf=2' in K[i] else []),'-F','999','-o',os.environ.get('PERF','/tmp/probe.perf'),'-p',','.join(n[6:] for n in ns),'--','sleep',str(D-1)])
    time.sleep(.2)
try: r=json.loads(read(P+'.out').splitlines()[-1])
except Exception: print(''.join(err[-8:]));sys.exit(1)
L=[json.loads(l) for l in read(P).splitlines()]
f=lambda x:'-' if x is None else 'inf' if x>=1e9 else f'{x:.0f}' if x>=20 else f'{x:.1f}' if x>=1 else f'{x:.2f}'[1:]
for i,k in enumerate(K):
    a=t0[0]+i*D+1;b=a+D-1;s=r['series'][i*D+1:i*D+D];rate=sum(x['delivered_per_s'] for x in s)/len(s)
    (ta,x),(tb,y)=[min(S,key=lambda z:abs(z[0]-t)) for t in (a,b)]
    d={k:(y[k]-x[k])/(tb-ta)/1e9 for k in y};cores=sum(v for (c,i),v in d.items() if i==0)
    l=[x for x in L if a<x['t']<=b];g=lambda k,j:[x[k][j] for x in l if k in x]
    print(f"[{k}] {rate/1e3:.0f}k {f(sorted(x['p50_ms'] or 0 for x in s)[len(s)//2])};{','.join(f(x['p99_ms']) for x in s[:12])} lag={f(sorted(x['generator_lag_p99_ms'] or 0 for x in s)[len(s)//2])} us={cores/max(rate,1)*1e6:.1f} rq={f(sum(v for (c,i),v in d.items() if i==1))} st={f(d['steal',2])}",*[f"{k}={f(sum(g(k,1))/sum(g(k,0))/1e3)}" for k in('W','slow','sync','rep') if sum(g(k,0))])
    if 'v=1' not in k: continue
    o=[f"{c[:4]}={d[c,0]:.1f}+{d[c,1]:.1f}" for c,i in sorted(d,key=d.get,reverse=True) if i==0 and d[c,0]>=.05]
    for k in sorted({k for x in l for k in x}-{'t','W','rep','rep15','coll','lock','names','wc','slow','serve','mail','saved','tick'}):
        # calls a second on a node x mean ^ longest / ms a second in those over 4 ms
        n,t,m,e=sum(g(k,0)),sum(g(k,1)),max(g(k,2)),sum(g(k,3));u=(D-1)*r['nodes']
        if n:o.append(f"{k}={n/u:.0f}x{f(t/n/1e3)}^{m/1e3:.0f}"+(f"/{e/u/1e3:.0f}" if e else ''))
    print(' ',*o,f'dev={d[4,3]:.0f}w,{d[6,3]/2048:.0f}MB,rd{d[2,3]/2048:.0f},busy{d[9,3]:.0f},disc{d[11,3]:.0f},{d[13,3]/2048:.0f}MB,{d[14,3]:.0f}ms,fl{d[15,3]:.0f},{d[16,3]:.0f}ms')
print(r['scenario'],'p50',f(r['deliver_p50_ms']),'worst',f(r['worst_window_p99_ms']),'us',f(r['broker_cpu_us_per_msg']),'B',f(r['disk_bytes_per_msg']),'lag',f(r['generator_lag_p99_ms']),'gen',f(r['generator_cores']),'MB',r['largest_node_rss_bytes']>>20,'viol',r['violations'],'el',r['elections'],'fail',r['sends_failed'],'took',int(time.time()-began))
if perf: perf.wait()
for x in glob.glob(P+'.*')+glob.glob(P): os.remove(x)
