package load

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/test/faults/history"
)

const (
	payerCount = 3
	// A try's timeout and the pause between tries are those of examples/transfers.
	tryTimeout, retryPause = 2 * time.Second, 5 * time.Millisecond
	// giveUpAfter outlasts the minute for which MongoDB keeps a forgotten transaction.
	giveUpAfter = 100 * time.Second
	// slowPayment is the shortest of the twin's that counts as an outage.
	slowPayment = 300 * time.Millisecond
)

// payers are an application on plain drivers that follows the manual: it watches
// the route, and sends each payment again until a side has it.
type payers struct {
	*Load
	app, twin drivers
	lastID    atomic.Int64
	// paidAt has, for each payer, when its latest acknowledged payment began.
	paidAt [payerCount]atomic.Int64

	mu    sync.Mutex
	route route
}

type route struct {
	Revision  int64
	Live      side.Role
	Switching bool
}

// pause is each payer's rest. It follows the rate of the other calls, so that one setting fits the load to the machine.
func (p *payers) pause() time.Duration { return 5 * time.Second / time.Duration(p.CallsPerSecond) }

func (p *payers) run(ctx context.Context) {
	var running sync.WaitGroup
	defer running.Wait()
	for _, gateway := range p.Gateways {
		running.Go(func() { p.watchRoute(ctx, gateway) })
	}
	running.Go(func() { p.swapSeats(ctx) })
	for i := range payerCount {
		running.Go(func() { p.makePayments(ctx, i) })
		running.Go(func() { p.measureOutages(ctx, side.Source) })
		if p.twin.mongo != nil {
			running.Go(func() { p.measureOutages(ctx, side.Target) })
		}
	}
}

func (p *payers) makePayments(ctx context.Context, payer int) {
	for retry.Sleep(ctx, p.pause()) == nil {
		if !p.calling.TryRLock() {
			continue
		}
		payment := p.pay(ctx, p.app, func() side.Role { return p.latestRoute().Live })
		p.Recorder.Add(history.Event{Payment: &payment})
		if payment.Side != "" {
			p.paidAt[payer].Store(int64(payment.Start))
		}
		p.calling.RUnlock()
	}
}

func (p *payers) measureOutages(ctx context.Context, role side.Role) {
	for retry.Sleep(ctx, p.pause()) == nil {
		if payment := p.pay(ctx, p.twin, func() side.Role { return role }); payment.Side == "" && ctx.Err() == nil {
			p.Recorder.Add(history.Event{Stall: &history.Stall{Time: payment.End, What: "the twin gave up a payment: " + payment.Failure}})
		} else if payment.End-payment.Start > slowPayment {
			p.Recorder.Add(history.Event{Outage: &history.Outage{Span: payment.Span, Side: role}})
		}
	}
}

// pay sends a payment until a side has it. Once ctx has ended, it has the time of one call left.
func (p *payers) pay(ctx context.Context, d drivers, live func() side.Role) history.Payment {
	payment := history.Payment{ID: p.lastID.Add(1), Payer: rand.Int64N(p.Accounts), Payee: rand.Int64N(p.Accounts), Amount: 1 + rand.Int64N(100)}
	steps := transaction(history.Op{Key: history.Key{Table: history.Payments, ID: payment.ID}, Kind: history.Insert, Value: payment.Amount})
	steps[0].Values["n"] = payment.ID
	steps = append(steps, move(payment.Payer, payment.Payee, payment.Amount)...)
	payment.Start = p.Recorder.Now()
	for limit := payment.Start + giveUpAfter; p.Recorder.Now() < limit; time.Sleep(retryPause) {
		role := live()
		try, cancel := context.WithTimeout(context.Background(), tryTimeout)
		a := d.of(role)(try, steps)
		if cancel(); a.code == "" || a.code == client.CodeExists {
			payment.Side = role
			break
		}
		if payment.Failure = fmt.Sprintf("the %s said %s", role, a.code); ctx.Err() != nil {
			limit = min(limit, p.Recorder.Now()+callTimeout)
		}
	}
	payment.End = p.Recorder.Now()
	return payment
}

func (p *payers) latestRoute() route {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.route.Live == "" {
		return route{Live: side.Source}
	}
	return p.route
}

func (p *payers) watchRoute(ctx context.Context, gateway string) {
	for seen := int64(-1); ctx.Err() == nil; {
		var next route
		asking, cancel := context.WithTimeout(ctx, callTimeout)
		err := p.exchange(asking, http.MethodGet, fmt.Sprintf("%s/v1/route?table=%s&after=%d", gateway, history.Accounts, seen), nil, &next)
		if cancel(); err != nil || next.Live == "" {
			_ = retry.Sleep(ctx, 100*time.Millisecond)
			continue
		}
		p.mu.Lock()
		if seen = next.Revision; seen >= p.route.Revision {
			p.route = next
		}
		p.mu.Unlock()
	}
}

// Switching reports whether the route says that a switch is under way. It needs UseDatabases.
func (l *Load) Switching() bool { return l.payers.latestRoute().Switching }

// Live returns the side that the route names. It needs UseDatabases.
func (l *Load) Live() side.Role { return l.payers.latestRoute().Live }

// PaidSince reports whether every payer has made a payment that began after t. It needs UseDatabases.
func (l *Load) PaidSince(t time.Duration) bool {
	for i := range l.payers.paidAt {
		if l.payers.paidAt[i].Load() <= int64(t) {
			return false
		}
	}
	return true
}
