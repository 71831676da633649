package read

import (
	"context"
	"slices"
	"time"

	"go.mongodb.org/mongo-driver/v2/mongo/options"
	"go.mongodb.org/mongo-driver/v2/mongo/readconcern"

	"github.com/tidemark/tidemark/internal/base/fanout"
	"github.com/tidemark/tidemark/internal/connector/mongo/documents"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/side"
)

// onlyConfirms reports whether a lookup needs no snapshot, and no shard but those of its keys.
func (s *Reader) onlyConfirms(request side.LookupRequest) bool {
	return request.Glance || request.Own && s.Layout().PartLanes > 0
}

// Gather implements side.Gatherer. It saves queries where replay reads back what it wrote.
func (s *Reader) Gather(ctx context.Context, requests []side.LookupRequest) (entries []side.Entry, _ side.Positions, _ error) {
	if slices.ContainsFunc(requests, func(r side.LookupRequest) bool { return !s.onlyConfirms(r) }) {
		return s.lookUpTogether(ctx, requests)
	}
	durable := slices.ContainsFunc(requests, func(r side.LookupRequest) bool { return !r.Glance })
	matchers := make([]*matcher, len(requests))
	var queries [][]documents.Search
	var small []documents.Search
	for i, request := range requests {
		r := &reader{collection: s.CollectionOf(request.Table), keysOnly: request.KeysOnly, marks: request.Glance}
		matchers[i] = r.matchRequest(request)
		if search := (documents.Search{In: r.collection.Collection, Keys: matchers[i].distinct(), Visit: matchers[i].visit}); search.Unites() {
			small = append(small, search)
		} else {
			queries = append(queries, []documents.Search{search})
		}
	}
	queries = slices.AppendSeq(queries, slices.Chunk(small, documents.UnionSearches))
	err := fanout.Each(ctx, queries, side.LookupsInFlight, func(ctx context.Context, searches []documents.Search) error {
		if durable {
			return s.findDurable(ctx, searches)
		}
		return documents.FindAll(ctx, searches)
	})
	if err != nil {
		return nil, nil, err
	}
	for _, m := range matchers {
		if err := m.room.Refusal(); err != nil {
			return nil, nil, err
		}
		entries = append(entries, m.entries()...)
	}
	return entries, nil, nil
}

// lookUpTogether reads for many requests from one snapshot. Each reading of the clock is a write on every shard, and only lookups that run at once would share one.
func (s *Reader) lookUpTogether(ctx context.Context, requests []side.LookupRequest) ([]side.Entry, side.Positions, error) {
	if len(requests) <= side.LookupsInFlight || slices.ContainsFunc(requests, func(r side.LookupRequest) bool {
		return s.onlyConfirms(r) || r.Sample != requests[0].Sample || r.Sample && len(r.AsOf) > 0
	}) {
		return side.LookupEach(ctx, s, requests)
	}
	now, err := s.Clock.Now(ctx)
	if err != nil {
		return nil, nil, err
	}
	at := snapshotReader{s, store.TimedReading{Commit: now, At: time.Now()}}
	if requests[0].Sample {
		return side.LookupEach(ctx, at, requests)
	}
	entries, _, err := side.LookupEach(side.OnReplicas(ctx, false), at, requests)
	if err != nil {
		return nil, nil, err
	}
	high, err := s.Head(ctx, 0) // each shard logs its part of a transaction a little after that is visible
	return entries, side.Positions{0: high}, err
}

// snapshotReader looks keys up as of one reading of the clock, and gives no watermark.
type snapshotReader struct {
	*Reader
	reading store.TimedReading
}

func (s snapshotReader) Lookup(ctx context.Context, request side.LookupRequest) ([]side.Entry, side.Positions, error) {
	return s.lookUpAt(ctx, request, func(read func(context.Context) error) (side.Positions, error) {
		return nil, s.Secondaries.read(ctx, func(ctx context.Context) error { return s.AtReading(ctx, s.reading, read) })
	})
}

// findDurable makes a read that a deposed primary cannot answer.
func (s *Reader) findDurable(ctx context.Context, searches []documents.Search) error {
	first := *searches[0].In
	first.Collection = first.Clone(options.Collection().SetReadConcern(readconcern.Majority()))
	searches[0].In = &first
	return s.afterOwnCommits(ctx, func(ctx context.Context) error { return documents.FindAll(ctx, searches) })
}
