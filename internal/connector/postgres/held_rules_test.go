package postgres_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/connector/postgres/state"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

const ruled = `
	CREATE DOMAIN cents AS int; CREATE DOMAIN spare AS int;
	CREATE TABLE acct (
		id int PRIMARY KEY, bal int DEFAULT 0 CONSTRAINT covered CHECK (bal >= 0), fee numeric(4,2), tips cents[],
		code varchar(5) NOT NULL DEFAULT 'x' CHECK (code IN ('x', 'y')), memo text);
	CREATE UNIQUE INDEX by_memo ON acct (memo) WHERE bal > 0;
	CREATE TABLE pay (id int PRIMARY KEY, n int NOT NULL CHECK (n > 0), m int, UNIQUE (id, n)) PARTITION BY RANGE (id);
	CREATE TABLE pay_a PARTITION OF pay FOR VALUES FROM (0) TO (10);
	CREATE TABLE pay_b PARTITION OF pay FOR VALUES FROM (10) TO (20);`

const notInState = "55000"

// deployer has the settings of a user's own session.
func (f *fixture) deployer() session {
	return f.session(pgtest.App).do("SET tidemark.late_rules = off")
}

func TestClosedTableGainsNoRuleThatADriverCouldPass(t *testing.T) {
	onEachVersion(t, func(t *testing.T, d database) {
		f := prepared(t, d, ruled)
		s := f.deployer().do("SET tidemark.rule_timeout = 0").do("ALTER TABLE acct ADD CHECK (id > 0); CREATE TABLE own (id int, acct int)")
		f.cutOver()
		for ddl, why := range map[string]string{
			"ALTER TABLE acct ADD CHECK (bal < 9)":                                                                 "no control node",
			"ALTER TABLE acct ADD CHECK (bal < 9) NOT VALID":                                                       "no control node",
			"ALTER TABLE acct ALTER memo SET NOT NULL":                                                             "no control node",
			"ALTER TABLE pay ADD CHECK (m < 9)":                                                                    "no control node",
			"ALTER TABLE acct DROP CONSTRAINT covered, ADD CHECK (bal > 0)":                                        "no control node",
			"DO $$BEGIN EXECUTE 'ALTER TABLE ac' || 'ct ADD CHECK (id < 9)'; END$$":                                "no control node",
			"ALTER TABLE acct ADD a int; ALTER TABLE acct ADD CHECK (a < bal)":                                     "commit that first",
			"ALTER TABLE acct ADD CHECK (memo <> '" + strings.Repeat("x", 5000) + "')":                             "too much text",
			"ALTER TABLE acct ADD UNIQUE (code)":                                                                   "built only later",
			"ALTER TABLE acct ADD a int UNIQUE":                                                                    "built only later",
			"DROP INDEX by_memo; CREATE UNIQUE INDEX by_memo ON acct (memo)":                                       "built only later",
			"CREATE UNIQUE INDEX ON pay_a (m)":                                                                     "built only later",
			"CREATE UNIQUE INDEX CONCURRENTLY ON acct (code)":                                                      "built only later",
			`/* a */ create unique index concurrently if not exists "on" on only public."acct" using btree (code)`: "built only later",
			"ALTER TABLE acct ALTER bal SET DEFAULT 1":                                                             "does not show",
			"ALTER TABLE acct ALTER memo SET DEFAULT ''":                                                           "does not show",
			"ALTER TABLE acct ALTER bal DROP DEFAULT":                                                              "does not show",
			"ALTER TABLE acct ADD a int DEFAULT 1; ALTER TABLE acct ALTER a SET DEFAULT 2":                         "does not show",
			"ALTER TABLE acct ALTER fee TYPE numeric":                                                              "does not show",
			"ALTER TABLE pay_a ADD CHECK (m < 9)":                                                                  "whole table",
			"ALTER DOMAIN cents ADD CHECK (VALUE > 0) NOT VALID":                                                   "whole table",
			"ALTER DOMAIN cents SET DEFAULT 1":                                                                     "whole table",
		} {
			if err := s.try(ddl); state.Code(err) != notInState || !strings.Contains(err.Error(), why) {
				t.Errorf("%.200s: got %v, want %q", ddl, err, why)
			}
		}
		f.want("SELECT count(*) FROM pg_index WHERE NOT indisvalid", "0")
		for _, ddl := range []string{
			"ALTER TABLE acct ALTER bal TYPE bigint, ALTER code TYPE text, ALTER fee TYPE numeric(9,2)",
			"ALTER TABLE acct RENAME bal TO balance; ALTER TABLE acct RENAME CONSTRAINT covered TO sound; ALTER TABLE acct ALTER balance SET DEFAULT 0",
			"ALTER TABLE acct DROP CONSTRAINT sound; ALTER TABLE acct ADD CONSTRAINT sound CHECK (balance >= 0)",
			"ALTER TABLE acct ADD tier numeric(3,1) NOT NULL DEFAULT 1 CHECK (tier > 0); ALTER TABLE acct ALTER tier DROP DEFAULT",
			"BEGIN; SAVEPOINT s; ALTER TABLE acct ADD CHECK (id < 9); ROLLBACK TO s; COMMIT",
			"ALTER TABLE acct ADD CONSTRAINT brief CHECK (id < 9); ALTER TABLE acct DROP CONSTRAINT brief",
			"ALTER TABLE acct DROP CONSTRAINT sound, ALTER code DROP NOT NULL, DROP fee; CREATE INDEX ON acct (code)",
			"CREATE UNIQUE INDEX CONCURRENTLY IF NOT EXISTS by_memo ON acct (memo)",
			"CREATE INDEX CONCURRENTLY ON acct (memo)",
			"CREATE UNIQUE INDEX CONCURRENTLY ON own (acct)",
			"ALTER TABLE own ADD CHECK (acct > 0), ALTER acct SET DEFAULT 1; ALTER DOMAIN spare ADD CHECK (VALUE > 0)",
			"CREATE TABLE pay_c (LIKE pay INCLUDING ALL); ALTER TABLE pay_c ADD CHECK (id >= 20 AND id < 30)",
			"ALTER TABLE pay ATTACH PARTITION pay_c FOR VALUES FROM (20) TO (30)",
			"ALTER TABLE pay DETACH PARTITION pay_a",
			"ALTER TABLE pay DETACH PARTITION pay_b CONCURRENTLY",
			"ALTER TABLE pay ALTER n TYPE bigint",
			"SET LOCAL check_function_bodies = off; SET LOCAL row_security = off; ALTER TABLE acct ADD UNIQUE (code)",
			"SET LOCAL tidemark.late_rules = on; ALTER TABLE acct ADD UNIQUE (tier), ADD CHECK (id < 9)",
		} {
			if err := s.try(ddl); err != nil {
				t.Errorf("%s: %v", ddl, err)
			}
		}
		f.want("SELECT count(*) FROM _tidemark.checked", "0")
	})
}

func TestProposedChecksAreDescribedUntilTheirTransactionEnds(t *testing.T) {
	onEachVersion(t, func(t *testing.T, d database) {
		f := prepared(t, d, ruled)
		f.cutOver()
		describe := func() *record.Table {
			tables, _, err := f.side.Describe(f.ctx, []string{"acct"})
			f.ok(err)
			return tables[0]
		}
		before := describe()
		for _, verdict := range []side.Verdict{side.Broken, side.Holds} {
			s := f.deployer().do("BEGIN ISOLATION LEVEL SERIALIZABLE; ALTER TABLE acct RENAME fee TO price")
			s.do("ALTER TABLE acct ADD CONSTRAINT cheap CHECK (price < 9); ALTER TABLE acct ALTER memo SET NOT NULL")
			ended := make(chan error)
			go func() { ended <- s.try("COMMIT") }()
			var waiting []side.Proposal
			f.eventually(func() bool {
				var err error
				waiting, err = f.side.Proposals(f.ctx)
				f.ok(err)
				return len(waiting) == 1
			})
			during := describe() // which the table's lock must not hold up
			f.require(slices.Equal(during.Proposed, []string{"cheap", "memo_not_null"}) && len(during.Checks) == len(before.Checks)+2, "described with %v", during.Checks)
			f.require(fmt.Sprint(during.Indexes) == fmt.Sprint(before.Indexes) && len(during.Indexes) == 1, "described with %v", during.Indexes)
			f.ok(f.side.Answer(f.ctx, waiting[0], verdict))
			err := <-ended
			after, kept := describe(), verdict == side.Holds
			f.require((err == nil) == kept && after.Proposed == nil && (len(after.Checks) > len(before.Checks)) == kept, "after %d: %v, with %v", verdict, err, after.Checks)
		}
	})
}

// Anyone may take the locks in which a request is spelled.
func TestRequestAboutATableThatItsSessionIsNotAlteringIsNotHeard(t *testing.T) {
	f := parallel(t, ruled)
	f.cutOver()
	f.session(pgtest.App).do(`BEGIN;
		SELECT pg_advisory_xact_lock_shared(x'746d0000'::int + place, ('x' || encode(substr(request, 4 * place - 3, 4), 'hex'))::bit(32)::int)
		FROM generate_series(0, 50) AS place, convert_to(rpad(format(
			'{"xact": %s, "ticket": 8, "seconds": 9, "checks": [{"root": %s, "name": "none", "expression": "false", "not_valid": false}]}',
			pg_current_xact_id(), 'acct'::regclass::oid), 200), 'UTF8') AS request`)
	f.want("SELECT count(*) FROM _tidemark.requests() WHERE convert_from(request, 'UTF8')::jsonb ? 'checks'", "1")
	waiting, err := f.side.Proposals(f.ctx)
	f.require(err == nil && len(waiting) == 0, "heard %v, %v", waiting, err)
}
