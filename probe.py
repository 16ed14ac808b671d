#!/usr/bin/env python3
"""probe.py GENERATOR SCENARIO [bench args]: one line or two for each step. PERF=n prints n symbols of the last step."""
import sys,os,subprocess,threading,time,json,glob,collections,re
P=f'/dev/shm/probe{os.getpid()}'
T=os.environ.get('TRIALS','').split();SEG=int(os.environ.get('SEG',4))
def setting(x): open(P+'.tmp','w').write(os.environ.get('BASE','')+','+x);os.rename(P+'.tmp',P+'.set')
if T: sys.argv+=['--set',f'measure={SEG*len(T)}s']
def trials():
    setting(T[0])
    while not t0: time.sleep(.05)
    for i,x in enumerate(T): time.sleep(max(0,t0[0]+i*SEG-time.time()));setting(x)
p=subprocess.Popen([sys.argv[1],'bench',*sys.argv[2:],'--json','--set','read_back.untouched=0'],stdout=open(P+'.out','w'),stderr=subprocess.PIPE,text=True,env={**os.environ,'PROBE':P})
t0=[];err=[]
def rd():
    for l in p.stderr:
        err.append(l)
        if 'measuring' in l and not t0: t0.append(time.time()-1)
threading.Thread(target=rd,daemon=True).start()
if T: threading.Thread(target=trials,daemon=True).start()
def read(f):
    try: return open(f).read()
    except Exception: return ''
def nodes(): return [d for d in glob.glob('/proc/[0-9]*') if '\0serve\0' in read(d+'/cmdline') and f'PROBE={P}\0' in read(d+'/environ')]
M=int(([a for a in sys.argv if a.startswith('measure=')] or ['measure=60s'])[-1][8:-1])
S=[];last={};ns=[];tot=collections.Counter();perf=None;began=time.time()
while p.poll() is None:
    if not t0: ns=nodes()
    for n in ns:
        for d in glob.glob(n+'/task/*'):
            v=read(d+'/schedstat').split();c=read(d+'/comm').strip()
            if v:
                v=list(map(int,v));o=last.get(d,[0,0,0]);last[d]=v
                for i in range(3): tot[c,i]+=v[i]-o[i]
    S.append((time.time(),tot.copy()))
    if t0 and not perf and os.environ.get('PERF') and time.time()>t0[0]+M-3.5:
        perf=subprocess.Popen(['perf','record','-q','-F','500','-o',P+'.perf','-p',','.join(n[6:] for n in ns),'--','sleep','3'])
    time.sleep(.5)
try: r=json.loads(read(P+'.out').splitlines()[-1])
except Exception: print(''.join(err[-8:]));sys.exit(1)
L=[json.loads(l) for l in read(P).splitlines()]
f=lambda x:'-' if x is None else 'inf' if x>=1e9 else f'{x:.0f}' if x>=100 else f'{x:.1f}' if x>=3 else f'{x:.2f}'
steps=r['steps'] if len(r.get('steps') or [])>1 else [{**r,'at_s':0,'p50_ms':r['deliver_p50_ms'],'p99_ms':r['deliver_p99_ms']}]
D=r['measured_s']/len(steps)
def agg(l,k): return sum(x[k][0] for x in l),sum(x[k][1] for x in l),max(x[k][2] for x in l)
if T: print('trial k/s p50 p99s us steal | W paused% corewait sync')
for i,name in enumerate(T):
    ss=r['series'][i*SEG+1:(i+1)*SEG];a=t0[0]+i*SEG+1;b=a+SEG-1;l=[x for x in L if a<x['t']<=b]
    m=lambda k:sum(x[k] or 0 for x in ss)/len(ss)
    (ta,x),(tb,y)=[min(S,key=lambda z:abs(z[0]-t)) for t in (a,b)]
    w=sum(y[c,1]-x[c,1] for c in('worker','runnel'))/(tb-ta)/1e9
    print(name,'%.0f'%(m('delivered_per_s')/1e3),f(min(m('p50_ms'),9999)),','.join('%.0f'%min(x['p99_ms'] or 0,9999) for x in ss),f(m('broker_cpu_us_per_msg')),'%.1f'%m('steal_cores'),end='|')
    print('%.0f %.0f %.1f %.1f'%(sum(x['workers'] for x in l)/len(l),(agg(l,'ctl')[1]+agg(l,'fail')[1])/1e4/(b-a)/r['nodes'],w,agg(l,'sync')[1]/1e3/max(1,agg(l,'sync')[0])) if l else '')
if T: r['series']=[]
for s in steps:
    a=t0[0]+s['at_s'];b=a+D
    print(f"{s['offered_per_s']/1e3:.0f}k>{s['delivered_per_s']/1e3:.0f}k",*[n+f(s.get(k)) for n,k in [('p50=','p50_ms'),('p99=','p99_ms'),('us=','broker_cpu_us_per_msg'),('cores=','broker_cores'),('B=','disk_bytes_per_msg'),('steal=','steal_cores'),('lag=','generator_lag_p99_ms')]],'/s:'+','.join('%.0f'%min(x['p99_ms'] or 0,9999) for x in r['series'][s['at_s']:s['at_s']+int(D)][:20]))
    if os.environ.get('BRIEF'): continue
    (ta,x),(tb,y)=[min(S,key=lambda z:abs(z[0]-t)) for t in (a,b)]
    d={k:(y[k]-x[k])/(tb-ta)/1e9 for k in y}
    o=[f"{c[:4]}={d[c,0]:.1f}+{d[c,1]:.1f}" for c,i in sorted(d,key=d.get,reverse=True) if i==0 and d[c,0]>=.05]
    l=[x for x in L if a<x['t']<=b]
    if l:
        o.append('W=%.1f'%(sum(x['workers'] for x in l)/len(l)))
        for k in list(l[0])[2:]:
            n,t,m=sum(x[k][0] for x in l),sum(x[k][1] for x in l),max(x[k][2] for x in l)
            q=sorted(x[k][2] for x in l if x[k][0])
            if n:o.append((f"{k}={n/D/r['nodes']:.0f}x{f(t/n/1e3)}" if k in('wait','ctl','sync','step','fail','coll','saved') else f"{k}={t/D/1e6:.2f}")+f"^{q[len(q)*3//4]/1e3:.1f}/{m/1e3:.0f}")
    print(' ',*o)
print(r['scenario'],'worst',f(r['worst_window_p99_ms']),'MB',r['largest_node_rss_bytes']>>20,'viol',r['violations'],'elect',r['elections'],'failed',r['sends_failed'],'took',int(time.time()-began))
if perf:
    perf.wait()
    o=subprocess.run(f"perf report -i {P}.perf --sort sym --stdio 2>/dev/null | grep -v '^#' | head -{os.environ['PERF']}",shell=True,capture_output=True,text=True).stdout
    print(';'.join(l.split()[0][:-2]+' '+'::'.join(re.sub(r'\s+-\s+-\s*$','',l.split('] ',1)[-1]).strip().split('::')[-2:])[-28:] for l in o.splitlines() if l.strip()))
for x in glob.glob(P+'*'):
    if x==P or x.startswith(P+'.'): os.remove(x)
