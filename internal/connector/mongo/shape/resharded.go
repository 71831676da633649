package shape

import (
	"context"
	"errors"
	"fmt"
	"github.com/tidemark/tidemark/internal/base/knob"
	"maps"
	"slices"
	"strings"

	"github.com/tidemark/tidemark/internal/connector/mongo/changestream"
	"github.com/tidemark/tidemark/internal/connector/mongo/documents"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/side"
)

// UnplannedKeys returns, for each collection that has any, the fields of its real shard key that lie outside both _id and
// the planned key. A document can then change shards, and two shards can each have one under the same _id.
func (s *Shaper) UnplannedKeys(ctx context.Context) (map[string][]string, error) {
	if !s.Sharded() {
		return nil, nil
	}
	reports, err := s.ShardingReports(ctx, slices.Collect(maps.Keys(s.Tables))...)
	if err != nil {
		return nil, store.Ignoring(err, store.CodeUnknownStage) // before 8.0.10, only change events tell the key
	}
	unplanned := map[string][]string{}
	for name, c := range s.Tables {
		for _, report := range reports[name] {
			for _, field := range report.Key {
				if !changestream.WithinID(field.Key) && !slices.Contains(c.LooseKey, field.Key) {
					unplanned[name] = append(unplanned[name], field.Key)
				}
			}
		}
	}
	return unplanned, nil
}

// RefuseResharded fails for a collection whose documents replay and the copy cannot name.
func (s *Shaper) RefuseResharded(ctx context.Context) error {
	defer knob.Span("mongo/shape.RefuseResharded")()
	unplanned, err := s.UnplannedKeys(ctx)
	if len(unplanned) == 0 {
		return err
	}
	name := slices.Min(slices.Collect(maps.Keys(unplanned)))
	table := s.Tables[name].Table.Name
	return &side.MigrationError{
		Table: table, Cause: fmt.Sprintf("collection %q has been sharded on %s, which the migration's shard key lacks", name, strings.Join(unplanned[name], ", ")),
		WayOn: fmt.Sprintf("run `tidemark recopy %s`, which makes it again as planned; to keep the new key, abort and name it in mapping.%[1]s.shard_key", table),
	}
}

// BlameResharding replaces the server's refusal of a write, if a new shard key is behind it.
func (s *Shaper) BlameResharding(ctx context.Context, err error) error {
	if _, refused := errors.AsType[*documents.WriteError](err); !refused && !store.HasCode(err, store.CodeInvalidOptions) {
		return err
	}
	if halt, ok := errors.AsType[*side.MigrationError](s.RefuseResharded(ctx)); ok {
		return halt
	}
	return err
}
