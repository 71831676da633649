package shape

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tidemark/tidemark/internal/connector/postgres/catalog"
	"github.com/tidemark/tidemark/internal/connector/postgres/read"
	"github.com/tidemark/tidemark/internal/connector/postgres/store"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// A trial is a SELECT of a row's values, cast to their columns' types. It needs no table of its own, which would depend on the application's types.

// Try implements side.Trier.
func (s *Shaper) Try(ctx context.Context, trials []*side.Trial) error {
	byTable := map[*record.Table][]*side.Trial{}
	for _, trial := range trials {
		byTable[trial.Table] = append(byTable[trial.Table], trial)
	}
	s.FollowClients(ctx, s.Pools.Gateway)
	return s.Pools.Gateway.AcquireFunc(ctx, func(conn *pgxpool.Conn) error {
		if len(trials) == 0 {
			return conn.Ping(ctx)
		}
		for t, some := range byTable {
			err := s.tryRows(ctx, conn, t, some)
			if err != nil && (ctx.Err() != nil || conn.Conn().IsClosed()) {
				return err
			}
			for i := 0; err != nil && i < len(some); i++ {
				some[i].Err = fmt.Errorf("%w: PostgreSQL cannot try a row of table %q: %s", side.ErrUnavailable, t.Name, err.Error())
			}
		}
		return nil
	})
}

// tryRows answers the trials of one table.
func (s *Shaper) tryRows(ctx context.Context, conn *pgxpool.Conn, t *record.Table, trials []*side.Trial) error {
	r, err := s.Relation(ctx, t)
	if errors.Is(err, catalog.ErrChanged) {
		return s.tryAltered(ctx, conn, t, trials)
	} else if err != nil {
		return err
	}
	return s.tryIn(ctx, conn, r, trials)
}

func (s *Shaper) tryIn(ctx context.Context, conn *pgxpool.Conn, r *catalog.Relation, trials []*side.Trial) (err error) {
	var generations []read.Generation
	if slices.ContainsFunc(trials, func(trial *side.Trial) bool { return trial.Generate }) {
		if generations, err = s.generationsOf(ctx, conn, r); err != nil {
			return err
		}
	}
	within, err := store.ConfinementOf(ctx, conn, r)
	if err != nil {
		return err
	}
	refuse := func(trial *side.Trial, err error) bool {
		trial.Err = fmt.Errorf("%w: %w", side.ErrInvalid, err)
		return true
	}
	_, err = store.Bisect(trials, func(some []*side.Trial) error {
		queries := make([]store.Query, len(some))
		for i, trial := range some {
			queries[i].Within = within
			if err := try(&queries[i], r, trial, generations); err != nil {
				return err
			}
		}
		return store.BlamingRows(store.Run(ctx, conn, queries...))
	}, refuse)
	large := slices.DeleteFunc(slices.Clone(trials), func(trial *side.Trial) bool {
		return trial.Err != nil || trial.Row.Partial() || !r.Table.MayOverfillIndex(nil, trial.Row)
	})
	if err != nil || len(large) == 0 {
		return err
	}
	return tryIndexes(ctx, conn, r, within, large, refuse)
}

// generationsOf reads a table's generations once for each definition, since that waits for any lock on the table.
func (s *Shaper) generationsOf(ctx context.Context, conn *pgxpool.Conn, r *catalog.Relation) ([]read.Generation, error) {
	if known, ok := s.generations.Load(r.Table); ok {
		return known.([]read.Generation), nil
	}
	generations, err := read.Generations(ctx, conn, r)
	if err == nil {
		s.generations.Store(r.Table, generations)
	}
	return generations, err
}

// bindRow adds a row's values. It returns a FROM item t that has each under its column's name, and null for those that the row lacks.
func bindRow(q *store.Query, r *catalog.Relation, values []record.Value) (string, error) {
	columns := make([]string, len(values))
	for i, v := range values {
		parameter, err := q.Bind(r.Columns[i], v)
		if err != nil {
			return "", err
		}
		if c := r.Table.Columns[i]; v.State == record.Present && c.HasLiterals() {
			parameter += "::" + c.Native
		}
		columns[i] = parameter + " AS " + r.Columns[i].SQL
	}
	return "(SELECT " + store.List(columns) + ") AS t", nil
}

// try makes q the statement that gives a trial its answer. Other values than literals are known to be stored as they are.
func try(q *store.Query, r *catalog.Relation, trial *side.Trial, generations []read.Generation) error {
	values := trial.Row.Values(nil, len(r.Columns))
	given := slices.Clone(values)
	columns := make([]string, len(values))
	for i, c := range r.Table.Columns {
		if columns[i] = "t." + r.Columns[i].SQL; c.Generated {
			given[i] = record.Value{}
		}
	}
	computed := make([]*read.Generation, len(values))
	for _, g := range generations {
		if i := r.Place(g.Column); trial.Generate && i >= 0 && r.Table.Computable(i) {
			var inputs []string
			for n, input := range g.Inputs {
				inputs = append(inputs, fmt.Sprintf("t.%s%s AS %[1]s", catalog.Quote(input), g.Collations[n]))
			}
			columns[i] = fmt.Sprintf("(SELECT %s FROM (SELECT %s) AS t) AS %s", g.Expression, store.List(inputs), r.Columns[i].SQL)
			computed[i] = &g
		}
	}
	q.Returns = store.Project(r, func(i int) bool {
		return given[i].State == record.Present && r.Table.Columns[i].HasLiterals() || computed[i] != nil
	}).Restyled()
	q.Take = func(row record.Row) error {
		stored := row.Values(nil, len(values))
		for _, i := range q.Returns.Chosen {
			if r.Table.Columns[i].HasLiterals() && !r.Table.Columns[i].Generated || computed[i] != nil {
				values[i] = stored[i]
			}
			if g := computed[i]; g != nil && g.NotNull && stored[i].State == record.Null {
				trial.Err = fmt.Errorf("%w: the generated column %q of table %q would be null", side.ErrInvalid, g.Column, r.Table.Name)
			}
		}
		trial.Row = record.NewRow(values...)
		return nil
	}
	from, err := bindRow(q, r, given)
	q.SQL = fmt.Sprintf("SELECT %s FROM (SELECT %s FROM %s) AS t", q.Returns.List(), store.List(columns), from)
	return err
}
