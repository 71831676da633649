package gateway

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strings"

	"github.com/tidemark/tidemark/internal/base/wire"
	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/numbers"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
)

// This file gives out the numbers of the source's sequences, whichever side is live.

const mostNumbers, maxNumbersBodyBytes = 10_000, 4 << 10

var errStandsBy = errors.New("the source is not live")

type numbersRequest struct {
	// Table is the one that the numbers are for, which says where they come from.
	Table    string `json:"table"`
	Sequence string `json:"sequence"`
	Count    int64  `json:"count"`
}

func (g *gateway) serveNumbers(w http.ResponseWriter, r *http.Request) *wire.Error {
	body, counted, failure := g.readBody(w, r, maxNumbersBodyBytes)
	if failure != nil {
		return failure
	}
	defer g.accepted.free(counted)
	request, decoder := numbersRequest{Count: 1}, json.NewDecoder(bytes.NewReader(body))
	decoder.DisallowUnknownFields()
	if decoder.Decode(&request) != nil || !json.Valid(body) || request.Sequence == "" || strings.ContainsRune(request.Sequence, 0) || request.Count < 1 || request.Count > mostNumbers {
		return wire.Errorf(wire.CodeInvalid, `the body is {"table": NAME, "sequence": NAME, "count": 1 to %d}`, mostNumbers)
	}
	v := g.view.Load()
	if v.plan == nil {
		return wire.Errorf(wire.CodeUnavailable, "the gateway knows of no migration")
	} else if v.tables[request.Table] == nil {
		return unknownTable(request.Table)
	}
	ctx, cancel := context.WithTimeout(r.Context(), maxWait)
	defer cancel()
	drawn, err := v.draw(ctx, request)
	switch {
	case errors.Is(err, side.ErrNoSequence):
		return wire.Errorf(wire.CodeInvalid, "the migration has no sequence %.128q that Tidemark's user may read and draw from", request.Sequence)
	case errors.Is(err, numbers.ErrExhausted):
		return wire.Errorf(wire.CodeOverflow, "the sequence %.128q has fewer than %d numbers left", request.Sequence, request.Count)
	case err != nil:
		return wire.Errorf(wire.CodeUnavailable, "no numbers can be had just now: %v", err)
	}
	reply(w, map[string][]int64{"numbers": drawn})
	return nil
}

func (v *view) draw(ctx context.Context, request numbersRequest) ([]int64, error) {
	key := dispenserKey{target: v.moved[v.tables[request.Table]]}
	if key.target != nil {
		key.moved = true
		key.wave, key.closed = v.plan.Origin(request.Table)
	} else {
		if live := v.live.Load(); live.role == side.Source {
			if drawn, err := live.drawLive(ctx, request); !errors.Is(err, errStandsBy) || !v.hasBothSides() {
				return drawn, err
			}
		}
		key.target = v.sides[side.Target]
	}
	return v.dispenser(ctx, key).Next(ctx, request.Sequence, request.Count)
}

// dispenserKey sets apart the blocks that a view holds.
type dispenserKey struct {
	target *backend
	epoch  uint64
	// moved says that an earlier wave has finished with the table, and closed that it did so on the plan's own source.
	moved, closed bool
	wave          string
}

// dispenser returns the one for the latest cutover that the gateway has heard of.
func (v *view) dispenser(ctx context.Context, key dispenserKey) *numbers.Dispenser {
	target, moved, g := key.target, key.moved, key.target.gateway
	if !moved {
		key.epoch = g.routes.await(ctx, func(routeState) bool { return true }).Attempt
	}
	if found, ok := v.dispensers.Load(key); ok {
		return found.(*numbers.Dispenser)
	}
	keeper := numbers.Keeper{Migration: v.plan.Migration, Epoch: key.epoch, Target: counters{target}, Witness: func(ctx context.Context, mark numbers.Mark) (numbers.Mark, error) {
		return api.NoteNumbers.Do(ctx, g.Control, mark)
	}}
	source := v.plan.Config(side.Source)
	if moved {
		keeper.Waves, source.Migration = v.plan.WavesFrom(key.wave), ""
	} else if v.stage == plan.Ended {
		keeper.Waves, source.Migration = []string{v.plan.Migration}, ""
	}
	if !moved && v.hasBothSides() {
		keeper.Source = drawer{v.sides[side.Source].withSide}
	} else if !moved || key.closed {
		keeper.Source = drawer{g.visit(source)}
	}
	// A refill ends with the rollback, after which the source's users need the sequence.
	background := func(refill func(context.Context)) {
		life, stop := context.WithCancel(target.life)
		g.running.Go(func() { defer stop(); refill(life) })
		g.running.Go(func() {
			defer stop()
			g.routes.await(life, func(s routeState) bool { return !moved && s.Attempt != key.epoch })
		})
	}
	found, _ := v.dispensers.LoadOrStore(key, &numbers.Dispenser{Keeper: keeper, Go: background})
	return found.(*numbers.Dispenser)
}

// drawLive takes numbers straight from a source. They count only if it does not stand by once they are drawn, since finish may else have read the sequence before.
func (b *backend) drawLive(ctx context.Context, request numbersRequest) (drawn []int64, _ error) {
	for int64(len(drawn)) < request.Count {
		c, err := drawer{b.withSide}.Draw(ctx, request.Sequence, request.Count-int64(len(drawn)), nil)
		if err != nil {
			return nil, err
		} else if len(c.Spare) == 0 {
			return nil, numbers.ErrExhausted
		}
		drawn = numbers.Spell(drawn, c.Spare, c.Step)
	}
	if b.migration == "" {
		return drawn, nil
	}
	fence, err := using(ctx, b, func(s side.Side) (side.Fence, error) { return s.Fence(ctx, 0) })
	if err == nil && fence.Step > side.Live {
		err = errStandsBy
	}
	return drawn, err
}

// using makes a call on a backend's side, which stays open meanwhile. A built-in engine has no sequences.
func using[T any](ctx context.Context, b *backend, call func(side.Side) (T, error)) (result T, _ error) {
	s, err := b.await(ctx)
	if err != nil {
		return result, err
	}
	b.inUse.RLock()
	defer b.inUse.RUnlock()
	if b.closed {
		return result, side.ErrUnavailable
	} else if s.As.Noter == nil && s.As.Schemaless == nil {
		return result, side.ErrNoSequence
	}
	return call(s)
}

// withSide is using, for a call with no result.
func (b *backend) withSide(ctx context.Context, call func(side.Side) error) error {
	_, err := using(ctx, b, func(s side.Side) (struct{}, error) { return struct{}{}, call(s) })
	return err
}

// visit is withSide for a source that serves no table. It is opened for each call, since it may be gone for good.
func (g *gateway) visit(config side.Config) func(context.Context, func(side.Side) error) error {
	config.ServeOnly = true
	return func(ctx context.Context, call func(side.Side) error) error {
		s, err := g.Open(ctx, g.witnesses.Consulting(g.locate(config), g.trade))
		if err != nil {
			return fmt.Errorf("the sequence is the source's, which does not open (if it is gone for good, set the counter as docs/application.md#numbers shows): %w", err)
		}
		defer s.Close()
		if s.As.Noter == nil {
			return side.ErrNoSequence
		}
		return call(s)
	}
}

// drawer is a source as a side.Drawer, of which a gateway needs only Draw.
type drawer struct {
	with func(context.Context, func(side.Side) error) error
}

func (d drawer) Draw(ctx context.Context, sequence string, count int64, after *int64) (c side.Counter, _ error) {
	err := d.with(ctx, func(s side.Side) (err error) {
		c, err = s.As.Noter.Draw(ctx, sequence, count, after)
		return err
	})
	return c, err
}

func (drawer) LastNumbers(context.Context) ([]side.Counter, error) { return nil, errors.ErrUnsupported }

func (drawer) CloseSequence(context.Context, side.Counter) (side.Counter, error) {
	return side.Counter{}, errors.ErrUnsupported
}

// counters is a target's backend as a side.CounterStore.
type counters struct{ *backend }

func (c counters) Counters(ctx context.Context, sequences ...string) ([]side.Counter, error) {
	return using(ctx, c.backend, func(s side.Side) ([]side.Counter, error) { return s.As.Schemaless.Counters(ctx, sequences...) })
}

func (c counters) SwapCounters(ctx context.Context, was, now []side.Counter) (bool, error) {
	return using(ctx, c.backend, func(s side.Side) (bool, error) { return s.As.Schemaless.SwapCounters(ctx, was, now) })
}
