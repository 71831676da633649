package postgres_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/connector/postgres"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

func TestAGatewayServesWhileADumpHoldsUpTheUpgrade(t *testing.T) {
	t.Parallel()
	f := unprepared(t, sharedDatabase(t), "CREATE TABLE till (id int PRIMARY KEY, cash int)")
	old := f.installOld("format3").do("SELECT _tidemark.publish('m1'); SELECT _tidemark.enlist('m1', 'public.till', 0)")
	dump := f.session(pgtest.Admin).do("BEGIN; SET LOCAL application_name = 'pg_dump'; LOCK " +
		f.text("SELECT string_agg(oid::regclass::text, ', ') FROM pg_class WHERE relnamespace = '_tidemark'::regnamespace AND relkind = 'r'") + " IN ACCESS SHARE MODE")

	ctx, cancel := context.WithTimeout(f.ctx, 30*time.Second)
	defer cancel()
	_, err := postgres.Open(ctx, f.config)
	f.require(strings.Contains(fmt.Sprint(err), "as a dump does"), "the upgrade gave %v", err)

	f.config.ServeOnly = true
	f.side = f.open()
	f.ok(f.execute(f.op(record.Put, "till", 1, 5)).Err)
	old.do("SELECT _tidemark.move('m1', 1, 1)")
	refused := f.execute(f.op(record.Put, "till", 1, 6)).Err
	f.require(side.Refused(refused), "the earlier format's freeze gave %v", refused)
	old.do("SELECT _tidemark.move('m1', 1, 3), _tidemark.move('m1', 1, 4)")

	dump.do("COMMIT")
	f.config.ServeOnly = false
	f.open()
	f.want("SELECT obj_description('_tidemark'::regnamespace)", "Tidemark state, format 10")
	f.ok(f.execute(f.op(record.Put, "till", 2, 7)).Err)
	f.want("SELECT sum(cash) FROM till", "12")
}
