package serve

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tidemark/tidemark/internal/connector/mongo/call"
	"github.com/tidemark/tidemark/internal/connector/mongo/changestream"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// This file finds the shard keys that the gateway's collections really have. A router searches every shard for each
// write that lacks one. A key that is out of date only makes writes slow again, since each also names its _id.

const (
	// manyWrites is how many writes to one collection are worth a look at its key.
	manyWrites = 32
	// realKeyLifetime is how long an answer is used.
	realKeyLifetime = time.Second
	// realKeyPatience is how long writes wait for a look, which needs the config servers.
	realKeyPatience = time.Second / 2
)

// realKeys has the latest look at each collection.
type realKeys struct {
	mu    sync.Mutex
	looks map[string]*keyLook
}

type keyLook struct {
	// waiting ends with the look, or with the patience for it.
	waiting <-chan struct{}
	// These need the lock. Until the look has ended, fields is from the one before.
	ended  time.Time
	fields []string
}

// reshardedKeys returns the fields of the keys outside _id, of the collections to which a group sends many writes and that were planned with none.
func (s *Server) reshardedKeys(ctx context.Context, txns []side.Txn) map[string][]string {
	writes, looks := map[*record.Table]int{}, map[string]*keyLook{}
	for _, txn := range txns {
		for _, op := range txn {
			if op.Kind == record.Get {
				continue
			}
			if writes[op.Table]++; writes[op.Table] == manyWrites && s.CollectionOf(op.Table).LooseKey == nil {
				looks[op.Table.Collection] = s.lookAtKey(ctx, op.Table.Collection)
			}
		}
	}
	keys := map[string][]string{}
	for name, look := range looks {
		select {
		case <-look.waiting:
		case <-ctx.Done():
		}
		s.realKeys.mu.Lock()
		keys[name] = look.fields
		s.realKeys.mu.Unlock()
	}
	return keys
}

// lookAtKey begins a look, unless one is under way or has just ended.
func (s *Server) lookAtKey(ctx context.Context, name string) *keyLook {
	k := &s.realKeys
	k.mu.Lock()
	defer k.mu.Unlock()
	look := new(keyLook)
	if last := k.looks[name]; last != nil {
		if last.ended.IsZero() || time.Since(last.ended) < realKeyLifetime {
			return last
		}
		look.fields = last.fields
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), call.Limit)
	waiting, stopWaiting := context.WithTimeout(ctx, realKeyPatience)
	look.waiting, k.looks[name] = waiting.Done(), look
	go func() {
		defer cancel()
		defer stopWaiting()
		fields, err := s.looseKeyOf(ctx, name)
		k.mu.Lock()
		defer k.mu.Unlock()
		if look.ended = time.Now(); err == nil {
			look.fields = fields
		}
	}()
	return look
}

// looseKeyOf returns the fields of a collection's shard key, if any of them lies outside _id.
func (s *Server) looseKeyOf(ctx context.Context, name string) (fields []string, _ error) {
	reports, err := s.shaper.ShardingReports(ctx, name)
	for _, report := range reports[name] {
		for _, field := range report.Key {
			fields = append(fields, field.Key)
		}
	}
	if !slices.ContainsFunc(fields, func(path string) bool { return !changestream.WithinID(path) }) {
		return nil, err
	}
	return fields, err
}
