package warden

import (
	"cmp"
	"context"
	"errors"
	"math"
	"time"

	"github.com/tidemark/tidemark/internal/base/fanout"
	"github.com/tidemark/tidemark/internal/core/bookmark"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/control/duty"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
	"github.com/tidemark/tidemark/internal/role/control/standing"
)

const (
	// otherSidePatience is how long a side may take to show its fences, before those of the other have to do.
	otherSidePatience = 5 * time.Second
	// cursorsPatience is how long a command waits for the standby's cursors. It leaves the live side time to answer.
	cursorsPatience = duty.LookTimeout / 2
)

// observe adds the readings of some probes, which it takes all at once. One that shows the live
// side's loss does not wait for the others, which may be silent for as long as ctx lasts.
func (r *round) observe(ctx context.Context, probes []standing.Probe, readings map[standing.Probe]standing.Reading) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	found := make([]standing.Reading, len(probes))
	fanout.All(len(probes), fanout.NoLimit, func(i int) error {
		if found[i] = r.read(ctx, probes[i]); probes[i].Role == r.now.State.Live && errors.Is(found[i].Err, side.ErrLostData) {
			cancel()
		}
		return nil
	})
	for i, probe := range probes {
		readings[probe] = found[i]
	}
}

func (r *round) read(ctx context.Context, probe standing.Probe) (reading standing.Reading) {
	s := r.now.Sides.Side(probe.Role)
	switch probe.Detector {
	case standing.Fences:
		reading.Shards = r.fences(ctx, probe)
	case standing.Marks:
		reading.Err = r.witness(ctx, r.now.Sides, probe.Role)
	case standing.Bookmark:
		return r.bookmark(ctx, s)
	case standing.Checkpoints:
		reading.Err = r.requireBookmark(ctx, r.now)
	case standing.SchemaMark:
		if s.As.Bookmarker != nil {
			_, reading.Err = s.As.Bookmarker.Bookmark(ctx, r.now.State.SchemaMark)
		}
	case standing.Roll:
		if s.As.RollCaller != nil {
			reading.Err = s.As.RollCaller.CallRoll(ctx)
		}
	case standing.Age:
		reading.Err = r.on(ctx, probe.Role, probe.Wave, func(s side.Side) (err error) {
			reading.Generation, err = oldestCursor(ctx, s)
			return err
		})
	case standing.Tables:
		reading.Undone, reading.Err = r.sightTables(ctx)
	}
	return reading
}

// on does some work on the round's own side, or on that side as an ended migration had it.
func (r *round) on(ctx context.Context, role side.Role, wave string, do func(side.Side) error) error {
	if wave == "" {
		return do(r.now.Sides.Side(role))
	}
	return r.with(ctx, r.config(role, wave), do)
}

// fences opens by itself any side but the round's own, so that one which is gone does not hide the other.
func (r *round) fences(ctx context.Context, probe standing.Probe) []standing.Shard {
	if probe.Role != r.question.Of {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, otherSidePatience)
		defer cancel()
	} else if probe.Wave == "" {
		return Standings(ctx, r.now.Sides.Side(probe.Role))
	}
	return r.standingsOf(ctx, r.config(probe.Role, probe.Wave))
}

// Standings asks every shard of a side at once.
func Standings(ctx context.Context, s side.Side) []standing.Shard {
	shards := make([]standing.Shard, s.Layout().Shards)
	fanout.All(len(shards), fanout.NoLimit, func(i int) error {
		if found, err := s.Standing(ctx, i); err != nil {
			shards[i].Err = err
		} else {
			shards[i].Standing, shards[i].Direct = found, s.Layout().Direct
		}
		return nil
	})
	return shards
}

// standingsOf is Standings for a side that has yet to be opened. One that does not open counts as one silent shard.
func (w *Warden) standingsOf(ctx context.Context, config side.Config) (shards []standing.Shard) {
	if err := w.with(ctx, config, func(s side.Side) error { shards = Standings(ctx, s); return nil }); err != nil {
		return []standing.Shard{{Err: err}}
	}
	return shards
}

// bookmark goes by the checkpoints alone if the standby does not show its cursors.
func (r *round) bookmark(ctx context.Context, live side.Side) (reading standing.Reading) {
	if live.As.Bookmarker == nil {
		return reading
	}
	applied, unseen := r.applied(ctx)
	_, err := live.As.Bookmarker.Bookmark(ctx, max(applied, r.leastBookmark(r.now)))
	return standing.Reading{Err: err, Unseen: unseen}
}

// applied returns the latest commit that the standby's cursors say the live side must have.
func (r *round) applied(ctx context.Context) (uint64, error) {
	standby := r.now.Direction.Standby
	if standby.Store == nil {
		return 0, errors.New("it does not open")
	}
	ctx, cancel := context.WithTimeout(ctx, cmp.Or(r.standbyPatience, cursorsPatience))
	defer cancel()
	_, applied, err := bookmark.Farthest(ctx, standby, 0, r.now.State.OldestCursors())
	return applied, err
}

// sightTables stores the sighting only of a source that is as the record has it, so that the next look finds the same restore.
func (r *round) sightTables(ctx context.Context) (undone bool, err error) {
	names := r.now.Sides.ClosedAfter(r.now.State.Live)
	if !r.question.Past {
		return r.sight(ctx, r.now.Sides.Source, names, func(bool) bool {
			fence, err := r.now.Sides.Source.Fence(ctx, 0)
			return err == nil && fence == standing.Recorded(r.now.State, side.Source)
		})
	}
	err = r.with(ctx, asNoMigration(r.now.Sides.Plan), func(source side.Side) (err error) {
		undone, err = r.sight(ctx, source, names, func(undone bool) bool { return !undone })
		return err
	})
	return undone, err
}

// asNoMigration opens a plan's source so that only finished migrations count as having closed a table.
func asNoMigration(p *plan.Plan) side.Config {
	config := p.Config(side.Source)
	config.Migration, config.Tables = "", nil
	return config
}

// sight reports whether a restore has opened one of the source's tables since the stored sighting, and replaces that if told to.
// It finds nothing on a source that applications reach only through the gateways.
func (w *Warden) sight(ctx context.Context, source side.Side, names []string, replace func(undone bool) bool) (undone bool, _ error) {
	if source.As.TableFencer == nil {
		return false, nil
	}
	w.sighting.Lock()
	defer w.sighting.Unlock()
	stored, err := w.term.LoadSighting(ctx, "")
	if err != nil {
		return false, err
	}
	seen, undone, err := source.As.TableFencer.Sight(ctx, names, stored)
	if err == nil && seen != stored && replace(undone) {
		err = w.term.SaveSighting(ctx, "", seen)
	}
	return undone, err
}

// FieldsDate returns a generation whose moves of fields every document of a live target has been through.
func FieldsDate(ctx context.Context, now schedule.Situation) (uint64, error) {
	if len(now.State.FieldMoves) == 0 {
		return math.MaxUint64, nil
	}
	return oldestCursor(ctx, now.Sides.Target)
}

// oldestCursor returns the lowest generation among a target's cursors. Nothing moves those
// of a live side, so they date its backup, and the oldest dates a part that went back alone.
func oldestCursor(ctx context.Context, target side.Side) (uint64, error) {
	reached := uint64(math.MaxUint64)
	cursors, err := target.Cursors(ctx, 0)
	if errors.Is(err, side.ErrNotPrepared) { // it is from before the copy
		return reached, nil
	}
	for _, cursor := range cursors {
		reached = min(reached, cursor.Generation)
	}
	return reached, err
}
