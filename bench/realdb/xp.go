package main
import ("context";"fmt";"net";"os";"slices";"strings";"sync";"sync/atomic";"time";"net/url"
 "github.com/jackc/pgx/v5"
 "github.com/tidemark/tidemark/internal/base/xp")
var standbyURL string
var linkMu sync.Mutex
var linkFree time.Time
var linkBytes atomic.Int64
func relay(from, to net.Conn, link bool) {
 type piece struct{ b []byte; due time.Time }
 q, free := make(chan piece, 16), make(chan []byte, 20)
 go func(){ defer to.Close(); defer from.Close(); for p := range q { time.Sleep(time.Until(p.due)); to.Write(p.b); select{case free<-p.b[:cap(p.b)]: default:} } }()
 defer close(q)
 for { var b []byte; select{case b=<-free: default: b=make([]byte,128<<10)}
  n, err := from.Read(b); if err != nil { return }
  due := time.Now()
  if link { linkBytes.Add(int64(n)) }
  if link && !xp.On("nocap") { linkMu.Lock(); if linkFree.Before(due) { linkFree = due }; linkFree = linkFree.Add(time.Duration(n)*4); due = linkFree; linkMu.Unlock(); time.Sleep(time.Until(due)-time.Millisecond) }
  q <- piece{b[:n], due.Add(500*time.Microsecond)} }
}
func proxyTo(address string, link bool) string {
 l, err := net.Listen("tcp", "127.0.0.1:0"); if err != nil { panic(err) }
 go func(){ for { c, _ := l.Accept(); s, err := net.Dial("tcp", address); if err != nil { c.Close(); continue }; go relay(c,s,false); go relay(s,c,link) } }()
 return l.Addr().String()
}
func cpus() map[[2]string]int {
 all := map[[2]string]int{}; dirs, _ := os.ReadDir("/proc")
 for _, d := range dirs { stat, err := os.ReadFile("/proc/"+d.Name()+"/stat"); if err != nil || d.Name()[0] > '9' { continue }
  line, _ := os.ReadFile("/proc/"+d.Name()+"/cmdline"); f := strings.Fields(string(stat)); name := f[1]; l := string(line)
  if name == "(postgres)" { cwd, _ := os.Readlink("/proc/"+d.Name()+"/cwd"); if _, err := os.Stat(cwd+"/standby.signal"); err == nil { name = "standby" }
   if strings.Contains(l, "walsender") { name += "-sender" } else if strings.Contains(l, "startup") { name += "-startup" } }
  if strings.Contains(l, "worker") && strings.Contains(name, "tidemark") { name = "worker" }
  var u, k int; fmt.Sscan(f[13], &u); fmt.Sscan(f[14], &k); all[[2]string{name, d.Name()}] = u + k }
 return all
}
func sweeps(ctx context.Context, t *trial, m *tidemark, start func() *load) error {
 u, _ := url.Parse(t.sourceURL); su, _ := url.Parse(standbyURL)
 u.Host = proxyTo(u.Host, false); q := u.Query(); q.Set("tidemark_standbys", proxyTo(su.Host, true)); u.RawQuery = q.Encode(); t.sourceURL = u.String()
 os.WriteFile("/tmp/xp-flags", []byte("nocap"), 0o644)
 began := time.Now()
 if err := m.copy(ctx); err != nil { return err }
 fmt.Println("copied", time.Since(began))
 if err := m.ready(ctx); err != nil { return err }
 fmt.Println("ready", time.Since(began))
 load := start()
 time.Sleep(4*time.Second)
 sb, err := pgx.Connect(ctx, standbyURL); if err != nil { return err }
 for _, v := range strings.Split(os.Getenv("VARIANTS"), ",") {
  os.WriteFile("/tmp/xp-flags", []byte(strings.ReplaceAll(v, "+", " ")), 0o644)
  time.Sleep(600*time.Millisecond)
  var lags []float64; waits := 0; stop := make(chan bool); var wg sync.WaitGroup
  wg.Go(func(){ for { select { case <-stop: return; case <-time.After(20*time.Millisecond): }
   var lag float64; var w bool
   if sb.QueryRow(ctx, "select extract(epoch from clock_timestamp()-pg_last_xact_replay_timestamp())::float8*1000, exists(select from pg_stat_activity where backend_type='startup' and wait_event ilike 'RecoveryConflict%')").Scan(&lag,&w)==nil { lags=append(lags,lag); if w {waits++} } } })
  began, b0, c0 := time.Now(), linkBytes.Load(), cpus()
  var out []byte; var err error
  if strings.Contains(v, "rest") { time.Sleep(5*time.Second) } else { out, err = m.run(ctx, "verify", "--full") }
  took := time.Since(began); close(stop); wg.Wait(); slices.Sort(lags)
  fmt.Printf("%s %-36s %.1f s, link %d MB, standby waits %d%%, lag ms p50 %.0f p99 %.0f; %v %.0q\n", began.Format("15:04:05"), v, took.Seconds(), (linkBytes.Load()-b0)>>20, 100*waits/len(lags), lags[len(lags)/2], lags[len(lags)*99/100], err, out)
  by := map[string]int{}; for k, n := range cpus() { by[k[0]] += n - c0[k] }; fmt.Println("  cs standby", by["standby"], "worker", by["worker"], "primary", by["(postgres)"])
 }
 load.stop(); if os.Getenv("DRAIN") != "" { if _, err := m.run(ctx, "verify"); err != nil { return err } }; fmt.Println("sweeps over")
 return nil
}
