package xp
import ("os";"strings";"sync/atomic";"time")
var flags atomic.Pointer[string]
func init(){ flags.Store(new("")); go func(){ for { b,_:=os.ReadFile("/tmp/xp-flags"); flags.Store(new(" "+string(b)+" ")); time.Sleep(100*time.Millisecond) } }() }
func On(f string) bool { return strings.Contains(*flags.Load(), " "+f+" ") }
func Pick(f string, on, off int) int { if On(f) {return on}; return off }
