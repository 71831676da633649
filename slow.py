#!/usr/bin/env python3
# Times bench migrate while the first storage node's reader runs for a tenth of the time.
import sys,os,subprocess,tempfile,time,glob,json,shutil,signal
d=tempfile.mkdtemp(); log=open(d+'.log','w')
p=subprocess.Popen([sys.argv[1],'bench','migrate','--dir',d]+'--replicas 3 --source-nodes 1 --target-shards 1 --workers 4 --control-nodes 1 --transfer-fraction 0 --switches 1 --warmup 500ms --hold 100ms --writes 500 --reads 3000 --timeout 60s'.split()+sys.argv[2:],stdout=log,stderr=log)
stops=0
while p.poll() is None:
    time.sleep(.02)
    try:
        n=[n for n in json.load(open(glob.glob(d+'/*/cluster.json')[0]))['nodes'] if n['role']=='source-storage'][0]
        k=[int(k) for f in glob.glob(f"/proc/{n['pid']}/task/*/children") for k in open(f).read().split()][0]
        os.kill(k,signal.SIGSTOP); time.sleep(.38); os.kill(k,signal.SIGCONT); stops+=1
    except Exception: pass
print('stops',stops,' '.join(l.strip()[:30].replace('  ','') if l[0]!='s' else l.strip() for l in open(d+'.log') if l.startswith(('Copy','Viol','start to','tidemark')))); shutil.rmtree(d); os.remove(d+'.log')
