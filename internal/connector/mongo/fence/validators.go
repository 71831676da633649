package fence

import (
	"context"
	"errors"
	"github.com/tidemark/tidemark/internal/base/knob"
	"maps"

	"github.com/tidemark/tidemark/internal/connector/mongo/shape"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/side"
)

// SetValidators gives each collection the validator of its table, or takes it away. It leaves alone one that someone else has made.
func (s *Keeper) SetValidators(ctx context.Context, level store.Vigilance, collections map[string]*store.Collection) error {
	defer knob.Span("mongo/fence.SetValidators")()
	v, err := s.ViewOf(ctx, store.Scope{})
	if err == nil && level == store.RefusesUnfit && v.Step == side.Standby {
		v, err = s.exemptReplay(ctx, &v.State)
	}
	if err != nil {
		return err
	}
	return s.shaper.ChangeValidators(ctx, &v.State, level, collections, nil)
}

// ExemptReplayEarly lets the collections of many tables be made with their validators.
func (s *Keeper) ExemptReplayEarly(ctx context.Context, st *store.State) (err error) {
	if s.shaper.ValidatesEarly() {
		_, err = s.exemptReplay(ctx, st)
	}
	return err
}

// exemptReplay has replay bypass the validators. The source's rows may have a new label or a longer text before the plan hears of it.
func (s *Keeper) exemptReplay(ctx context.Context, st *store.State) (*store.View, error) {
	catalog, err := s.shaper.Catalog(ctx)
	if err == nil {
		err = s.noteBypass(ctx, st, catalog)
	}
	if err != nil {
		return nil, err
	}
	return s.ReadScope(ctx, store.Scope{})
}

// UndoLateWork implements side.Indexer.
func (s *Keeper) UndoLateWork(ctx context.Context) error {
	v, err := s.shaper.CurrentView(ctx, store.Scope{})
	if err == nil && v.Step == side.Live && !v.Bypass { // as after an earlier release's cutover
		v, err = s.exemptReplay(ctx, &v.State)
	}
	if err == nil && v.Step == side.Live {
		// Any other validator may have come after the filling, which would then never end the excuse.
		filling := func(c *store.Collection, entry store.CatalogEntry) shape.LateRules {
			if late := shape.LateRulesOf(c, entry); !late.None() {
				has, _ := entry.OwnValidator()
				if _, title := shape.ValidatorUnder(c, &v.State, store.RefusesUnfit, late); has == title || entry.Shut() {
					return late
				}
			}
			return shape.LateRules{}
		}
		err = errors.Join(s.shaper.ChangeValidators(ctx, &v.State, store.RefusesUnfit, s.Tables, filling), s.shaper.SetImages(ctx, true))
	} else if err == nil && v.Step == side.Standby && v.Served && (v.Block.Used || s.mayGoWithoutBlock()) {
		err = s.replaceShut(ctx, &v.State)
	}
	if err != nil {
		return err
	}
	return s.shaper.DropGivenUp(ctx)
}

// replaceShut takes away the validators with which an earlier release closed a standby. No chunk that replay writes can move past one.
func (s *Keeper) replaceShut(ctx context.Context, st *store.State) error {
	catalog, err := s.shaper.Catalog(ctx)
	shut := maps.Clone(s.Tables)
	if maps.DeleteFunc(shut, func(name string, _ *store.Collection) bool { return !catalog[name].Shut() }); err != nil || len(shut) == 0 {
		return err
	}
	return s.shaper.ChangeValidators(ctx, st, store.RefusesUnfit, shut, nil)
}
