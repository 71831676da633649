package routers

import (
	"context"
	"maps"
	"slices"
	"sync"

	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/core/side"
)

// Finder reaches the routers that a URL lacks, under the names that they report to the config servers.
type Finder struct {
	Settings *options.ClientOptions
	Dialer   options.ContextDialer

	mu      sync.Mutex
	clients map[string]Router
	// found is what the latest look without problems has added to the listed routers.
	found  Set
	closed bool
}

// Running returns the routers that the fence has to tell, whether listed or added, and a problem for each that it would not reach.
func (f *Finder) Running(ctx context.Context, listed Set, recorded ...Alias) (Set, []side.Problem, error) {
	c, err := listed.census(ctx, recorded)
	var found Set
	if err == nil && len(c.unlisted) > 0 {
		// The listed ones too, since one address may now lead to any of several.
		if found, err = f.connect(slices.Concat(c.names, c.unlisted)); err != nil {
			return nil, nil, err
		}
		all, err := slices.Concat(listed, found).census(ctx, recorded)
		if err != nil || len(all.problems) > 0 || slices.ContainsFunc(found, func(r Router) bool { return !slices.Contains(all.running, r) }) {
			return c.running, append(c.problems, all.problems...), err
		}
		c = all
	}
	if err == nil && len(c.problems) == 0 {
		f.mu.Lock()
		defer f.mu.Unlock()
		f.found = found
	}
	return c.running, c.problems, err
}

// With returns the listed routers, and those that were last found.
func (f *Finder) With(listed Set) Set {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.Concat(listed, f.found)
}

// Reopen is Set.Reopen for the added routers, which it first looks for.
func (f *Finder) Reopen(ctx context.Context, listed Set, users ...string) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), cacheLifetime)
	defer cancel()
	_ = retry.Pace{First: tellingTimeout, Longest: answerTimeout}.Until(ctx, func() (bool, error) {
		running, _, err := f.Running(ctx, listed)
		slices.DeleteFunc(running, func(r Router) bool { return slices.Contains(listed, r) }).Reopen(ctx, users...)
		return err == nil, nil
	})
}

func (f *Finder) connect(names []string) (set Set, _ error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.closed {
		return nil, mongo.ErrClientDisconnected
	} else if f.clients == nil {
		f.clients = map[string]Router{}
	}
	for _, name := range names {
		if _, known := f.clients[name]; !known {
			r, err := connect(f.Settings, f.Dialer, name)
			if err != nil {
				return nil, err
			}
			f.clients[name] = r
		}
		set = append(set, f.clients[name])
	}
	return set, nil
}

// Close ends the connections.
func (f *Finder) Close(ctx context.Context) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.closed = true
	Set(slices.Collect(maps.Values(f.clients))).Close(ctx)
}
