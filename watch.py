#!/usr/bin/env python3
import sys,os,subprocess,tempfile,time,glob,json,shutil
T=sys.argv[1]; d=tempfile.mkdtemp(); log=open(d+'.log','w')
p=subprocess.Popen(['scripts/slowdown']+sys.argv[1:],stdout=log,stderr=log,env=dict(os.environ,TMPDIR=d))
a,b=map(int,os.environ.get('SOURCE_CORES','0-3').split('-'))
def cpu(pid):
    return sum(int(open(f).read().split()[0]) for f in glob.glob(f'/proc/{pid}/task/*/schedstat'))/1e9
last={}; began=0; shown={'t':0,'MB':0}; tot={}; perf=None; t0=time.time()
while p.poll() is None:
    time.sleep(.5)
    try:
        c=json.load(open(glob.glob(d+'/*/cluster.json')[0])); now={'t':time.time()}; rs=[]
        for n in c['nodes']:
            now[n['role']]=now.get(n['role'],0)+cpu(n['pid'])
            if n['role']=='source-storage':
                rs+=[k for f in glob.glob(f"/proc/{n['pid']}/task/*/children") for k in open(f).read().split()]
        now['reader']=sum(cpu(k) for k in rs); now['MB']=sum(int(open(f'/proc/{k}/io').read().split()[1]) for k in rs)/1e6
        st={l.split()[0]:l.split() for l in open('/proc/stat')}
        now['idle']=sum(int(st[f'cpu{i}'][4])+int(st[f'cpu{i}'][5]) for i in range(a,b+1))/100; now['steal']=sum(int(st[f'cpu{i}'][8]) for i in range(a,b+1))/100
        s=json.loads(subprocess.run([T,'status','--json','--control',','.join(c['control'])],env=dict(os.environ,TIDEMARK_TOKEN=c.get('token','')),capture_output=True).stdout)
        if os.environ.get('PERF') and not perf and len(rs)==2: perf=subprocess.Popen(['perf','record','-q','-g','-o','/tmp/thr/perf.data','-p',','.join(rs),'--','sleep','8'])
        th=s['throttle']; dt=now['t']-last.get('t',0)
        S=os.environ.get('XSURGE')
        if S and s['phase']=='copying':
            began=began or now['t']; age=now['t']-began
            if 8<=age<16: open(S,'w').close()
            elif os.path.exists(S): os.remove(S)
            if age>5 and age-shown['t']>=0.9: print(f"{age:.0f}{'*' if os.path.exists(S) else ''}:{(now['MB']-shown['MB'])/(age-shown['t']):.0f}/{th['bytes_per_second']/1e6:.0f}/{s['production']['reads']['p99_seconds']*1e3:.0f}",end=' ')
            if age-shown['t']>=0.9: shown={'t':age,'MB':now['MB']}
        if last and not os.environ.get('QUIET'): print(s['phase'][:6],' '.join(f"{k[-7:]} {(now[k]-last[k])/dt:.2f}" for k in ['idle','steal','source-primary','source-storage','reader','MB','worker','target']),f"use {th['used_bytes_per_second']/1e6:.0f}/{th['bytes_per_second']/1e6:.0f} p99 {s['production']['reads']['p99_seconds']*1e3:.0f}",th.get('reason','')[:12])
        if last:
            for k in ['t','reader','MB','idle','worker','target']: tot.setdefault(s['phase'],{}).setdefault(k,0); tot[s['phase']][k]+=max(now[k]-last[k],0)
        last=now
    except Exception as e: pass
[print(p,' '.join(f'{k} {v:.1f}' for k,v in tot[p].items())) for p in tot if p in('copying','verifying')]
print(''.join(l for l in open(d+'.log') if l[:1].isalpha() or 'ready' in l)); shutil.rmtree(d); os.remove(d+'.log')
