#!/usr/bin/env python3
"""top.py COMMS k|. FROM TO: the hottest symbols of the last profile, in thousandths of all samples."""
import sys,subprocess,re,os,collections
o=subprocess.run(f"perf report -i {os.environ.get('PERF','/tmp/probe.perf')} --sort comm,sym -n --no-children -g none --stdio 2>/dev/null",shell=True,capture_output=True,text=True).stdout
c=collections.Counter();all=0
for l in o.splitlines():
    m=re.match(r'\s*[\d.]+%\s+(\d+)\s+(\S+)\s+\[(.)\] (.*?)(\s+-\s+-)?\s*$',l)
    if m:
        all+=int(m[1])
        if re.match(sys.argv[1],m[2]) and m[3] in sys.argv[2]: c[':'.join(re.sub(r'<impl.*?>::|::\{\{closure\}\}|[<>]| as [^>]*','',m[4]).split('::')[-2:])[-26:]]+=int(m[1])
print('sum',sum(c.values())*1000//all,';'.join(f'{n*1000/all:.0f} {s}' for s,n in c.most_common()[int(sys.argv[3]):int(sys.argv[4])]))
