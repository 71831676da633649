package direct

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/base/chansync"
	"github.com/tidemark/tidemark/internal/base/wire"
	"github.com/tidemark/tidemark/internal/core/models"
)

const (
	// The gateways have routeTime to give a route, and are asked again after renewTime.
	routeTime, renewTime = time.Second, wire.RouteLife / 2
	// A block that lasts less than busyTime is followed by one of twice its size. One that is older than staleTime is dropped.
	busyTime, staleTime = time.Second, 10 * time.Second
	largestBlock        = 10_000
)

// router says which side is live, and gives numbers.
type router interface {
	// side asks the gateways first if afresh is set.
	side(ctx context.Context, tables map[string]models.Table, afresh bool) (way, error)
	number(ctx context.Context, table, sequence string) (int64, error)
}

// way is the side to use. With expired it is the source, as the gateways said before they fell silent.
type way struct {
	side    string
	expired bool
}

// gateways has routes and numbers.
type gateways struct {
	client *client.Client
	// routes has a *route by its table, and blocks a *block by its table and sequence.
	routes, blocks sync.Map
}

// route is a gateway's answer to a question that was sent at asked.
type route struct {
	client.Route
	asked time.Time
	// due is when to ask again, in the background. unanswered says that the last question had no answer.
	due        time.Time
	unanswered bool
	renewing   atomic.Bool
}

func (r *route) expired() bool { return !r.Final && time.Since(r.asked) > wire.RouteLife }

type block struct {
	lock    chansync.Lock
	numbers []int64
	size    int
	drawn   time.Time
}

// passing marks an error after which the gateways may be asked again.
func passing(err error) error {
	if failure, ok := errors.AsType[*client.Error](err); ok && (failure.Retryable || failure.Applied == client.AppliedUnknown) {
		return fmt.Errorf("%w: %w", errUnavailable, err)
	}
	return err
}

func (g *gateways) side(ctx context.Context, tables map[string]models.Table, afresh bool) (w way, _ error) {
	sides, revisions := map[string]bool{}, map[int64]bool{}
	for table := range tables {
		r, err := g.route(ctx, table, afresh)
		if err != nil {
			return way{}, err
		}
		w, sides[r.Live], revisions[r.Revision] = way{r.Live, w.expired || r.expired()}, true, true
	}
	switch {
	case len(sides) > 1 && len(revisions) > 1:
		return way{}, fmt.Errorf("%w: the route is changing", errUnavailable)
	case len(sides) > 1:
		return way{}, errors.New("no one side has all of the transaction's tables")
	case w.expired && w.side != "source":
		return way{}, errNoRoute
	}
	return w, nil
}

func (g *gateways) route(ctx context.Context, table string, afresh bool) (*route, error) {
	found, _ := g.routes.Load(table)
	known, ok := found.(*route)
	if !ok || afresh || known.expired() && !known.unanswered {
		return g.renewInUse(ctx, table, known)
	}
	if !known.Final && time.Now().After(known.due) && known.renewing.CompareAndSwap(false, true) {
		go func() {
			defer known.renewing.Store(false)
			_, _ = g.renewInUse(context.WithoutCancel(ctx), table, known) // Whoever finds the route expired asks again.
		}()
	}
	return known, nil
}

func (g *gateways) renewInUse(ctx context.Context, table string, known *route) (*route, error) {
	r, err := g.renew(ctx, table)
	if err == nil && r.Final && (known == nil || !known.Final) {
		// The idle tables have most likely moved for good too, and the gateways may be gone by their next use.
		go g.routes.Range(func(idle, found any) bool {
			if !found.(*route).Final {
				_, _ = g.renew(context.WithoutCancel(ctx), idle.(string))
			}
			return true
		})
	}
	return r, err
}

// renew returns the old route if no gateway answers.
func (g *gateways) renew(ctx context.Context, table string) (*route, error) {
	ctx, cancel := context.WithTimeout(ctx, routeTime)
	defer cancel()
	asked := time.Now()
	answer, err := g.client.RouteOf(ctx, table)
	if err = passing(err); err == nil {
		r := &route{Route: answer, asked: asked, due: asked.Add(renewTime)}
		g.routes.Store(table, r)
		return r, nil
	}
	found, _ := g.routes.Load(table)
	old, ok := found.(*route)
	if !ok || !errors.Is(err, errUnavailable) {
		return nil, err
	}
	kept := &route{Route: old.Route, asked: old.asked, due: time.Now().Add(renewTime), unanswered: true}
	g.routes.CompareAndSwap(table, old, kept)
	return kept, nil
}

func (g *gateways) number(ctx context.Context, table, sequence string) (int64, error) {
	found, _ := g.blocks.LoadOrStore([2]string{table, sequence}, &block{lock: chansync.NewLock()})
	b := found.(*block)
	if err := b.lock.Acquire(ctx); err != nil {
		return 0, fmt.Errorf("%w: %w", errUnavailable, err)
	}
	defer b.lock.Release()
	if age := time.Since(b.drawn); len(b.numbers) == 0 || age > staleTime {
		count := 1
		if age < busyTime {
			count = min(2*b.size, largestBlock)
		}
		numbers, err := g.client.Numbers(ctx, table, sequence, count)
		if err != nil {
			return 0, passing(err)
		}
		b.numbers, b.size, b.drawn = numbers, count, time.Now()
	}
	number := b.numbers[0]
	b.numbers = b.numbers[1:]
	return number, nil
}
