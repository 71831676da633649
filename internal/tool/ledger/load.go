package ledger

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"
"os"
"sync/atomic"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/base/latency"
	"github.com/tidemark/tidemark/internal/base/retry"
)

const (
	// maxOpen bounds the reads, and the writes, that await an answer. Past it
	// the next one is sent late, and that still counts in its time.
	maxOpen = 1 << 16
	// burstOpen is how many writes a burst keeps under way.
	burstOpen = 4096
	// These are the rates that one goroutine is trusted with on a busy machine.
	readsPerSender  = 50_000
	writesPerSender = 10_000
	// minSleep keeps a sender from waking for every transaction.
	minSleep = 500 * time.Microsecond

	retryPause = 10 * time.Millisecond
	retryLimit = 10 * time.Second
	// answerLimit is how long the last transactions get to be answered.
	answerLimit = 30 * time.Second
)

// Load runs one share's traffic and keeps the record of it. The data set must
// be as generated when the Load is made, and nothing else may write its share.
type Load struct {
	client *client.Client
	book   *book
	picker *picker

	// writer serves the caller's goroutine. Each sender has its own.
	writer *writer

	writes, reads meter
	// transfers and otherWrites divide writes.
	transfers, otherWrites meter
	windowBegan            time.Time
	stop                   context.CancelFunc
	senders                sync.WaitGroup

	auditedKeys int64
	scannedRows map[string]int64

	mu      sync.Mutex
	refused int64
	// unknown has the writes of unknown outcome, of which the first audited have been checked.
	unknown []*txn
	audited int
}

// NewLoad returns a load that has yet to start.
func NewLoad(c *client.Client, data *Dataset, traffic Traffic) (*Load, error) {
	if err := traffic.Validate(); err != nil {
		return nil, err
	}
	p := &picker{data: data, traffic: traffic, blocks: traffic.Share.blocksBefore(data.blocks), began: time.Now()}
	if p.blocks == 0 {
		return nil, fmt.Errorf("the data set has too few rows for %d shares", traffic.Share.Count)
	}
	b := newBook(data)
	return &Load{client: c, book: b, picker: p, writer: newWriter(p, b), windowBegan: p.began, stop: func() {}}, nil
}

// Start sends the traffic, open loop, until Stop is called or ctx ends.
func (l *Load) Start(ctx context.Context) {
	ctx, l.stop = context.WithCancel(ctx)
	l.Window()
	traffic := l.picker.traffic
	writers := (traffic.WritesPerSecond + writesPerSender - 1) / writesPerSender
	for range writers {
		w := l.writer.fork()
		l.senders.Go(func() {
			pace(ctx, float64(traffic.WritesPerSecond)/float64(writers), &l.writes, func(due time.Time) { l.write(w.next(), due) })
		})
	}
	readers := (traffic.ReadsPerSecond + readsPerSender - 1) / readsPerSender
	for i := range readers {
		random := l.picker.newRandom(1 + i)
		l.senders.Go(func() {
			pace(ctx, float64(traffic.ReadsPerSecond)/float64(readers), &l.reads, func(due time.Time) { l.read(l.picker.toRead(random), due) })
		})
	}
}

// pace calls send on a fixed schedule, whether or not answers come.
func pace(ctx context.Context, perSecond float64, m *meter, send func(due time.Time)) {
	began := time.Now()
	for now, n := began, 0.0; ctx.Err() == nil; {
		due := began.Add(time.Duration(n / perSecond * float64(time.Second)))
		if !due.After(now) && m.open.Load() < maxOpen {
			send(due)
			n += 1 / float64(1+surge.Load())
			continue
		}
		time.Sleep(max(time.Until(due), minSleep))
		now = time.Now()
	}
}

// Stop ends the traffic and waits for the answers.
func (l *Load) Stop(ctx context.Context) error {
	l.stop()
	l.senders.Wait()
	return l.await(ctx, 0)
}

// await returns once no more than so many transactions are unanswered.
func (l *Load) await(ctx context.Context, open int64) error {
	for began := time.Now(); l.writes.open.Load()+l.reads.open.Load() > open; {
		if time.Since(began) > answerLimit {
			return fmt.Errorf("%d writes and %d reads have no answer after %v", l.writes.open.Load(), l.reads.open.Load(), answerLimit)
		}
		if err := retry.Sleep(ctx, minSleep); err != nil {
			return err
		}
	}
	return nil
}

// Burst writes as fast as answers come, until it has sent so many changes to
// rows, and returns how many it sent.
func (l *Load) Burst(ctx context.Context, changes int64) (sent int64, err error) {
	for sent < changes {
		if l.writes.open.Load() >= burstOpen {
			if err := l.await(ctx, burstOpen/2); err != nil {
				return sent, err
			}
		}
		x := l.writer.next()
		sent += int64(len(x.ops))
		l.write(x, time.Now())
	}
	return sent, l.await(ctx, 0)
}

func (l *Load) write(x *txn, due time.Time) {
	l.writes.open.Add(1)
	l.try(x, due, time.Now().Add(retryLimit))
}

// try sends a write, and again while it is refused for a reason that may pass.
func (l *Load) try(x *txn, due, giveUp time.Time) {
	l.client.Submit(x.ops, func(result client.Result, err error) {
		failure, _ := errors.AsType[*client.Error](err)
		switch {
		case err == nil:
			for i, v := range x.visits {
				l.book.acknowledged(v, result.Rows[i].Packed())
				l.book.end(v)
			}
		case failure.Applied != client.AppliedNo:
			l.mu.Lock()
			l.unknown = append(l.unknown, x)
			l.mu.Unlock()
		case failure.Retryable && time.Now().Before(giveUp):
			time.AfterFunc(retryPause, func() { l.try(x, due, giveUp) })
			return
		default:
			l.takeBack(x, failure)
		}
		if x.across {
			l.transfers.record(time.Since(due), err == nil)
		} else {
			l.otherWrites.record(time.Since(due), err == nil)
		}
		l.writes.answered(due, err == nil)
	})
}

func (l *Load) takeBack(x *txn, failure *client.Error) {
	if !failure.Retryable {
		l.book.violate(Refused, x.visits[0].id, failure.Error())
	}
	for _, v := range x.visits {
		l.book.refused(v)
		l.book.end(v)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.refused++
}

func (l *Load) read(id rowID, due time.Time) {
	l.reads.open.Add(1)
	t, v := l.picker.data.tableOf(id), l.book.begin(id)
	l.client.Submit([]client.Op{client.Get(t.Table, t.clientKey(id)...)}, func(result client.Result, err error) {
		if err == nil {
			l.book.check(v, v.from, result.Rows[0].Packed(), "a read")
		} else if failure, _ := errors.AsType[*client.Error](err); !failure.Retryable {
			l.book.violate(Refused, id, failure.Error())
		}
		l.book.end(v)
		l.reads.answered(due, err == nil)
	})
}

// Window returns what has been answered since Start or the last call.
func (l *Load) Window() Window {
	now := time.Now()
	seconds := max(now.Sub(l.windowBegan), time.Microsecond).Seconds()
	l.windowBegan = now
	traffic := l.picker.traffic
	writes := float64(traffic.WritesPerSecond)
	return Window{
		Seconds:     seconds,
		Writes:      l.writes.drain(writes, seconds),
		Reads:       l.reads.drain(float64(traffic.ReadsPerSecond), seconds),
		Transfers:   l.transfers.drain(writes*traffic.TransferFraction, seconds),
		OtherWrites: l.otherWrites.drain(writes*(1-traffic.TransferFraction), seconds),
	}
}

// Totals counts the transactions answered so far.
func (l *Load) Totals() Totals {
	l.mu.Lock()
	defer l.mu.Unlock()
	return Totals{Acknowledged: l.writes.succeeded.Load(), Refused: l.refused, Unknown: int64(len(l.unknown)), CheckedReads: l.reads.succeeded.Load()}
}

// Latencies is Window for a caller that adds stretches of time together.
func (l *Load) Latencies() (reads, writes latency.Counts) {
	l.windowBegan = time.Now()
	return l.reads.times.Drain(), l.writes.times.Drain()
}

var surge atomic.Int64

func init() {
	if path := os.Getenv("XSURGE"); path != "" {
		go func() {
			for range time.Tick(50 * time.Millisecond) {
				if _, err := os.Stat(path); err == nil {
					surge.Store(1)
				} else {
					surge.Store(0)
				}
			}
		}()
	}
}
