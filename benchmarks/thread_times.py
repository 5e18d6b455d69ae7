#!/usr/bin/env python3
# threads.py RUN_DIR SECONDS: per-second CPU (run/wait ms) by process and thread name
import sys,glob,time,os,re,collections
d,n=sys.argv[1],int(sys.argv[2]); t0=time.time(); last={}; rows=collections.defaultdict(lambda:[[0,0] for _ in range(n)])
for s in range(n):
  for half in (0.5,1):
    time.sleep(max(0,t0+s+half-time.time()))
    for f in glob.glob(d+'/*.pid'):
        try:
            pid=open(f).read().split()[0]
            for t in os.listdir(f'/proc/{pid}/task'):
                try:
                    name=re.sub(r'[-#]?\d+$','',open(f'/proc/{pid}/task/{t}/comm').read().strip()); r,w,_=map(int,open(f'/proc/{pid}/task/{t}/schedstat').read().split())
                except OSError: continue
                a,b=last.get(t,(0,0)); last[t]=(r,w)
                if name.startswith('Z'): name='ZGC'
                c=rows[os.path.basename(f)[:5],name][s]; c[0]+=(r-a)/1e6; c[1]+=(w-b)/1e6
        except (OSError,IndexError): pass
for k,v in sorted(rows.items()):
    if sum(c[0] for c in v)>150: print(f'{k[0]:5} {k[1]:15} {sum(c[0] for c in v):5.0f}/{sum(c[1] for c in v):5.0f} |',*(f'{c[0]:4.0f}' for c in v))
print(f'{"total":21} {sum(c[0] for v in rows.values() for c in v):11.0f} |',*(f'{sum(v[s][0] for v in rows.values()):4.0f}' for s in range(n)))
