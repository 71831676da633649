package postgres_test

import (
	"testing"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

func TestFreezeEndsAGatewaysWriteThatReachedATableThroughAnother(t *testing.T) {
	f := parallel(t, acct).impatient()
	f.exec(`CREATE TABLE deposit (id int PRIMARY KEY);
		CREATE FUNCTION credit() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN UPDATE acct SET bal = 1 WHERE id = 1; PERFORM pg_sleep(600); RETURN NULL; END';
		CREATE TRIGGER credit AFTER INSERT ON deposit FOR EACH ROW EXECUTE FUNCTION credit()`)
	outside := *f
	outside.config.Migration = ""
	outside.side = outside.open()
	outside.replan()
	outcome, insert := make(chan side.Outcome, 1), outside.op(record.Insert, "deposit", 1)
	go func() { outcome <- outside.execute(insert) }()
	const crediting = "EXISTS (SELECT FROM pg_stat_activity WHERE datname = current_database() AND wait_event = 'PgSleep')"
	f.await(crediting)
	f.move(side.Frozen)
	f.want("SELECT "+crediting, "false")
	f.require((<-outcome).Err != nil, "the write was acknowledged after the freeze")
}
