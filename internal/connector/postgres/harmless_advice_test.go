package postgres_test

import (
	"fmt"
	"strings"
	"testing"
)

func TestPrintedFixesStopNoWrites(t *testing.T) {
	t.Parallel()
	f := unprepared(t, sharedDatabase(t), `CREATE TABLE acct (id bigserial PRIMARY KEY, bal int); CREATE TABLE card (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), pin int);
		CREATE TABLE acct_history (LIKE acct INCLUDING DEFAULTS); ALTER TABLE acct ADD later int; CREATE TABLE card_history (LIKE card INCLUDING DEFAULTS, at date);
		CREATE TABLE post (id int PRIMARY KEY, lang regconfig, body text, words tsvector GENERATED ALWAYS AS (to_tsvector(lang, body)) STORED)`)
	_, problems, err := f.side.Describe(f.ctx, nil)
	f.require(err == nil && len(problems) == 3, "the problems are %v (%v)", problems, err)
	for _, p := range problems {
		if strings.HasPrefix(p.Fix, "ALTER") {
			f.exec(p.Fix)
		}
	}
	f.exec(strings.Repeat("INSERT INTO acct_history VALUES (1, 0); INSERT INTO card_history VALUES (md5('')::uuid, 0);", 2) + "INSERT INTO post VALUES (1, 'english', 'hello')")
}

func TestExpressionOverASystemColumnIsTakenOver(t *testing.T) {
	f := parallel(t, "CREATE TABLE pay (id int PRIMARY KEY, CONSTRAINT placed CHECK (tableoid <> 0), home int8 GENERATED ALWAYS AS (tableoid::int8) STORED)")
	f.require(strings.Contains(fmt.Sprint(f.table("pay").Takeovers), "placed"), "the takeovers are %v", f.table("pay").Takeovers)
}

func TestTableOfAnExtensionIsNotLeftOutInSilence(t *testing.T) {
	t.Parallel()
	f := unprepared(t, sharedDatabase(t), acct)
	f.exec("CREATE TABLE rates (id int PRIMARY KEY)")
	f.admin("ALTER EXTENSION plpgsql ADD TABLE rates")
	said := fmt.Sprint(f.check())
	f.require(strings.Contains(said, "are left out: rates"), "check says %s", said)
	tables, _, err := f.side.Describe(f.ctx, []string{"rates"})
	f.require(err == nil && len(tables) == 1, "listing it gives %d tables (%v)", len(tables), err)
}
