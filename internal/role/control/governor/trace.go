package governor

import (
	"fmt"
	"os"
)

var traced int

func (b *budget) trace(t tickOfWork) {
	if traced++; !t.Working || b.decision.Share == 0 || traced%5 != 0 {
		return
	}
	f, _ := os.OpenFile("/tmp/thr-trace", os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o666)
	full := ""
	if t.Full {
		full = "F"
	}
	fmt.Fprintf(f, "%.1f/%.1f/%.0f/%.2f%s ", b.decision.Share, t.Used, b.perShare(t.nodes)/1e6, max(t.Waits[0], t.Waits[1])*1e3, full)
	f.Close()
}
