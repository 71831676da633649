package load

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/connector"
	"github.com/tidemark/tidemark/internal/mapping"
	"github.com/tidemark/tidemark/internal/record"
	"github.com/tidemark/tidemark/internal/retry"
	"github.com/tidemark/tidemark/internal/side"
	"github.com/tidemark/tidemark/internal/transport"
	"github.com/tidemark/tidemark/test/faults/history"
)

const (
	callTimeout = 8 * time.Second
	tick        = 5 * time.Millisecond
)

// Config says where the cluster is, and what to ask of it.
type Config struct {
	history.Setup
	CallsPerSecond int
	// ChurnBytesPerSecond are written to a table of their own.
	ChurnBytesPerSecond int
	Gateways            []string
	URLs                map[side.Role]string
	// Network has a node's credentials, and Application an application's.
	Network, Application *transport.Network
	Recorder             *history.Recorder
}

type sides = map[side.Role]side.Side

// Load is the application.
type Load struct {
	Config
	client *client.Client
	http   *http.Client
	picker *picker
	tables map[string]*record.Table

	// outside is for looking in, and migrating for direct calls, once there is a migration.
	outside   sides
	migrating atomic.Pointer[sides]

	// calling is held for reading by each call.
	calling sync.RWMutex
	// savedAt has, for each shard, when its latest acknowledged write began.
	savedAt []atomic.Int64
	copying []atomic.Bool
}

// Open fills a new cluster's tables.
func Open(ctx context.Context, config Config) (l *Load, err error) {
	l = &Load{
		Config: config, picker: newPicker(config.Seed, config.Keys),
		http:    &http.Client{Transport: &http.Transport{TLSClientConfig: config.Application.TLS(), MaxIdleConnsPerHost: 64}},
		savedAt: make([]atomic.Int64, config.Shards), copying: make([]atomic.Bool, config.Shards),
	}
	if l.client, err = client.Dial(ctx, client.Config{Gateways: config.Gateways, TLS: config.Application.TLS()}); err != nil {
		return nil, err
	}
	if err = preload(ctx, l.client, config.Keys); err == nil {
		err = errors.Join(l.client.CreateTable(ctx, churnTable), l.describe(ctx))
	}
	if err == nil {
		l.outside, err = l.openSides(ctx, "")
	}
	l.SetCopying(true)
	return l, err
}

func (l *Load) describe(ctx context.Context) error {
	source, err := connector.Opener(l.Network)(ctx, side.Config{URL: l.URLs[side.Source]})
	if err != nil {
		return err
	}
	defer source.Close()
	described, _, err := source.(side.Catalog).Describe(ctx, tables)
	if err != nil {
		return err
	}
	mapped, problems := mapping.Apply(described, rules)
	if len(problems) > 0 || len(mapped) != len(tables) {
		return fmt.Errorf("the tables cannot be mapped: %v", problems)
	}
	l.tables = map[string]*record.Table{mapped[0].Name: mapped[0], mapped[1].Name: mapped[1]}
	return nil
}

func (l *Load) openSides(ctx context.Context, migration string) (opened sides, err error) {
	opened = sides{}
	for role, url := range l.URLs {
		config := side.Config{URL: url, Migration: migration, Tables: []*record.Table{l.tables[tables[0]], l.tables[tables[1]]}}
		if opened[role], err = connector.Opener(l.Network)(ctx, config); err != nil {
			return nil, err
		}
	}
	return opened, nil
}

// Join has direct calls name this migration from now on.
func (l *Load) Join(ctx context.Context, migration string) error {
	opened, err := l.openSides(ctx, migration)
	if err != nil {
		return err
	}
	if old := l.migrating.Swap(&opened); old != nil {
		for _, s := range *old {
			time.AfterFunc(callTimeout, s.Close)
		}
	}
	return nil
}

// Side returns a side of the migration that was last joined.
func (l *Load) Side(role side.Role) side.Side { return (*l.migrating.Load())[role] }

// SetCopying says whether these shards of the target, or else all, may lack rows.
func (l *Load) SetCopying(copying bool, shards ...int) {
	for shard := range l.copying {
		if len(shards) == 0 || shards[0] == shard {
			l.copying[shard].Store(copying)
		}
	}
}

// Run makes calls and takes samples until ctx ends.
func (l *Load) Run(ctx context.Context) {
	var running sync.WaitGroup
	defer running.Wait()
	for role := range l.outside {
		running.Go(func() { l.sample(ctx, role) })
	}
	running.Go(func() { l.churn(ctx) })
	random := rand.New(rand.NewPCG(l.Seed, 2))
	for due, last := 0.0, time.Now(); retry.Sleep(ctx, tick) == nil; {
		due, last = due+time.Since(last).Seconds()*float64(l.CallsPerSecond), time.Now()
		for ; due >= 1; due-- {
			if send := l.route(random); l.calling.TryRLock() {
				running.Go(func() { l.call(send) })
			}
		}
	}
}

func (l *Load) call(send sender) {
	defer l.calling.RUnlock()
	op, ok := l.picker.next()
	if !ok {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), callTimeout)
	defer cancel()
	op.Shard, op.Start = l.shardOf(op.Key), l.Recorder.Now()
	send(ctx, &op)
	op.End = l.Recorder.Now()
	l.picker.finish(op)
	l.Recorder.Add(history.Event{Op: &op})
	if op.Saved() && op.Via != history.ViaDirect {
		l.savedAt[op.Shard].Store(int64(op.Start))
	}
}

func (l *Load) shardOf(key history.Key) int {
	t := l.tables[key.Table]
	return record.PartOf(t.Slot(keyOf(t, key.ID, 0)), l.Shards)
}

// SavedSince reports whether each shard's keys have taken a write that began after t.
func (l *Load) SavedSince(t time.Duration) bool {
	for shard := range l.savedAt {
		if l.savedAt[shard].Load() <= int64(t) {
			return false
		}
	}
	return true
}

// Hold waits for the calls under way, and makes none until release is called.
func (l *Load) Hold() (release func()) {
	l.calling.Lock()
	return l.calling.Unlock
}
