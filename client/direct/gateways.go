package direct

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/base/chansync"
	"github.com/tidemark/tidemark/internal/core/models"
)

const (
	routeTime = time.Second
	// A block that lasts less than busyTime is followed by one of twice its size. One that is older than staleTime is dropped.
	busyTime, staleTime = time.Second, 10 * time.Second
	largestBlock        = 10_000
)

// router says which side is live, and gives numbers.
type router interface {
	side(ctx context.Context, tables map[string]models.Table) (string, error)
	doubt(tables map[string]models.Table)
	number(ctx context.Context, table, sequence string) (int64, error)
}

// gateways has routes and numbers. A route is only a hint, so it is kept until a side refuses.
type gateways struct {
	client *client.Client
	// routes has a client.Route by its table, doubted the tables to ask about again, and blocks a *block by its table and sequence.
	routes, doubted, blocks sync.Map
}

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

func (g *gateways) side(ctx context.Context, tables map[string]models.Table) (live string, _ error) {
	sides, revisions := map[string]bool{}, map[int64]bool{}
	for table := range tables {
		route, err := g.route(ctx, table)
		if err != nil {
			return "", err
		}
		live, sides[route.Live], revisions[route.Revision] = route.Live, true, true
	}
	switch {
	case len(sides) == 1:
		return live, nil
	case len(revisions) > 1:
		return "", fmt.Errorf("%w: the route is changing", errUnavailable)
	}
	return "", errors.New("no one side has all of the transaction's tables")
}

// doubt has the next transaction ask again. It goes by the old route if no gateway answers.
func (g *gateways) doubt(tables map[string]models.Table) {
	for table := range tables {
		g.doubted.Store(table, true)
	}
}

func (g *gateways) route(ctx context.Context, table string) (client.Route, error) {
	known, ok := g.routes.Load(table)
	if _, doubted := g.doubted.LoadAndDelete(table); ok && !doubted {
		return known.(client.Route), nil
	}
	ctx, cancel := context.WithTimeout(ctx, routeTime)
	defer cancel()
	route, err := g.client.RouteOf(ctx, table)
	if err = passing(err); err == nil {
		g.routes.Store(table, route)
	} else if ok && errors.Is(err, errUnavailable) {
		return known.(client.Route), nil
	}
	return route, err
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
