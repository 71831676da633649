package state

import (
	"context"
	_ "embed" // for the SQL
	"encoding/json"
	"slices"
	"strconv"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark/tidemark/internal/core/side"
)

//go:embed sql/late_rules.sql
var lateRulesScript string

// waiter is a row of _tidemark.requests.
type waiter struct {
	Request []byte
	XIDs    []int64
	Altered []uint32
}

// request is what a transaction says as it waits to commit its checks.
type request struct {
	Xact    uint64
	Ticket  int64
	Seconds float64
	Made    []string
	Checks  []struct {
		Root uint32
		Name string
	}
}

// read returns the waiter's request, if that is whole, and about its own transaction and tables.
func (w waiter) read() (r request, ok bool) {
	ok = json.Unmarshal(w.Request, &r) == nil && slices.Contains(w.XIDs, int64(uint32(r.Xact)))
	for _, check := range r.Checks {
		ok = ok && slices.Contains(w.Altered, check.Root)
	}
	return r, ok && len(r.Checks)+len(r.Made) > 0
}

// Proposals is side.TableFencer's.
func (s State) Proposals(ctx context.Context) (proposals []side.Proposal, err error) {
	rows, _ := s.Pool.Query(ctx, "SELECT * FROM _tidemark.requests()")
	waiters, err := pgx.CollectRows(rows, pgx.RowToStructByPos[waiter])
	if err != nil {
		return nil, Translate(err)
	}
	for _, w := range waiters {
		r, ok := w.read()
		if !ok {
			continue
		}
		// A transaction that has its constraints checked at once asks after each statement, and its earlier checks stay.
		tag, err := s.Pool.Exec(ctx, `
			WITH heard AS (
				SELECT $2::text::xid8 AS xact, c.* FROM _tidemark.current($1),
				jsonb_to_recordset($3::text::jsonb -> 'checks') AS c (root oid, name text, expression text, not_valid boolean, numbers jsonb)
				WHERE root IN (SELECT root FROM _tidemark.tables WHERE NOT released)
			), ended AS (
				DELETE FROM _tidemark.proposals WHERE pg_visible_in_snapshot(xact, pg_current_snapshot())
			), noted AS (INSERT INTO _tidemark.proposals TABLE heard EXCEPT TABLE _tidemark.proposals)
			TABLE heard`, s.Migration, strconv.FormatUint(r.Xact, 10), string(w.Request))
		if err != nil {
			return nil, Translate(err)
		} else if tag.RowsAffected() > 0 || len(r.Made) > 0 {
			proposals = append(proposals, r.proposal())
		}
	}
	return proposals, nil
}

func (r request) proposal() side.Proposal {
	p := side.Proposal{Ticket: r.Ticket, Made: r.Made, Patience: time.Duration(r.Seconds * float64(time.Second)), Checks: map[string][]string{}}
	for _, check := range r.Checks {
		identity := strconv.FormatUint(uint64(check.Root), 10)
		p.Checks[identity] = append(p.Checks[identity], check.Name)
	}
	return p
}

// Answer is side.TableFencer's. Its pause lets the transaction see the verdict before another's takes its place. One that misses it is heard again.
func (s State) Answer(ctx context.Context, p side.Proposal, verdict side.Verdict) error {
	return s.exec(ctx, "SELECT setval('_tidemark.verdict', $1), pg_sleep(0.02)", p.Ticket+int64(verdict))
}
