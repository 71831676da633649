package main

import (
	"context"
	"fmt"
	"time"
)

// rowsPerWrite is how many rows there are for each write a second. It is the peak of 80,000 on a table of 64 million.
const rowsPerWrite = 800

// copyingUnderWrites is copying while the application updates the table, in small steps.
func copyingUnderWrites(ctx context.Context, t *trial, m tool) error {
	const stepKeys = 4
	l, began := t.newLoad(ctx), time.Now()
	period := time.Second * writers * stepKeys * rowsPerWrite / time.Duration(t.data.rows)
	for w := range int64(writers) {
		l.running.Go(func() {
			l.keepPace(l.pacing, began.Add(period*time.Duration(w)/writers), period, stepKeys, func(n int) error {
				return rowStore{t}.bump(ctx, keysOf(w, n, hotShare, t.data.rows))
			})
		})
	}
	err := copying(ctx, t, m)
	if l.stop(); err != nil {
		return err
	}
	if due := int64(time.Since(began)/period) * writers * stepKeys; l.written.Load() < due*9/10 {
		return fmt.Errorf("the application made %d of its %d writes", l.written.Load(), due)
	}
	_, err = m.(*tidemark).run(ctx, "verify") // it waits for the last writes to be replayed
	return err
}
