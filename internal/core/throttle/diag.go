package throttle

import (
	"fmt"
	"math"
	"os"
)

var dg struct {
	n, snd, full, dip int
	used, tail, w0, w1, share float64
}

// Diag is a diagnostic.
func (c Controller) Diag(o Observation, d Decision, perShare float64, workers int, tails, before [2]float64) {
	if !o.Working && dg.n == 0 {
		return
	}
	dg.n++
	dg.used += o.Used
	dg.share += d.Share
	dg.w0 += o.Waits[0]
	dg.w1 += o.Waits[1]
	if c.sounding > 0 {
		dg.snd++
	}
	if c.trials.orders() {
		dg.dip++
	}
	if o.MaxGrowth == 0 {
		dg.full += 100
	}
	if o.Full {
		dg.full++
	}
	if o.Tail > 0 {
		dg.tail = o.Tail
	}
	const k = 17
	if dg.n%k != 0 {
		return
	}
	f, err := os.OpenFile("/var/tmp/brake.trace", os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o666)
	if err != nil {
		return
	}
	defer f.Close()
	if dg.n == k {
		fmt.Fprintf(f, "probed %v before %.2f %.1f\n", o.Probed, before[0]*1e3, before[1]*1e3)
	}
	fmt.Fprintf(f, "%d s%.2g u%.2g M%.0f w%d|%.0f %.2f j%.0f|t%.2f c%.2g f%.2g x%.2f|C%.2g T%.2g|S%d D%d F%d\n", dg.n/5, dg.share/k, dg.used/k, perShare/1e6, workers,
		dg.w0/k*1e5, before[1], 100*max(c.queues[0].jitter, c.queues[1].jitter), dg.tail, c.tail.ceiling, c.tail.from, math.Exp(c.tail.excused), c.ceiling, c.trials.ceiling, dg.snd, dg.dip, dg.full)
	dg.snd, dg.full, dg.dip, dg.used, dg.tail, dg.w0, dg.w1, dg.share = 0, 0, 0, 0, 0, 0, 0, 0
}
