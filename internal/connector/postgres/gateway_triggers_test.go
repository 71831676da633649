package postgres_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

func TestGatewayFiresNoTriggerAsTidemarksUser(t *testing.T) {
	t.Parallel()
	f := unprepared(t, sharedDatabase(t), acct+fees+`
		CREATE FUNCTION sign() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.note := current_user; RETURN NEW; END';
		CREATE TRIGGER sign BEFORE INSERT ON acct FOR EACH ROW EXECUTE FUNCTION sign()`)
	shop := f.user("shop", "")
	f.exec("GRANT ALL ON acct, fees TO " + shop)
	f.prepare()
	f.config.AppUsers = []string{shop}
	f.side = f.open()
	run := func(kind record.OpKind, c side.Change) error {
		return f.side.Execute(f.ctx, 0, []side.Txn{{{Kind: kind, Table: c.Table, Key: c.Key, Row: c.Row}}})[0].Err
	}
	f.ok(run(record.Insert, f.put("fees", 1, 1)))
	f.ok(run(record.Get, f.remove("acct", 1)))
	f.fails(run(record.Insert, f.put("acct", 0, 0, "")), side.ErrForbidden)
	fix := "GRANT " + shop + " TO tidemark"
	f.require(strings.Contains(fmt.Sprint(f.check()), fix), "check does not ask for the grant")
	f.admin(fix)
	f.ok(run(record.Insert, f.put("acct", 0, 0, "")))
	f.want("SELECT note FROM acct WHERE id = 0", shop)
}

func TestGatewayWithoutTheRoleTakesWritesThatFireNoTrigger(t *testing.T) {
	f := parallel(t, acct+`CREATE TABLE line (id int PRIMARY KEY, acct bigint REFERENCES acct ON DELETE SET NULL ON UPDATE CASCADE);
		CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
		CREATE TRIGGER touch BEFORE UPDATE ON line FOR EACH ROW EXECUTE FUNCTION touch(); GRANT ALL ON acct, line TO PUBLIC`)
	f.config.AppUsers = []string{f.user("shop", "")}
	f.side = f.open()
	f.ok(f.execute(f.op(record.Add, "acct", 1, 5), f.op(record.Insert, "line", 1, 1), f.op(record.Delete, "line", 1)).Err)
	f.fails(f.execute(f.op(record.Delete, "acct", 1)).Err, side.ErrForbidden)
	f.fails(f.execute(f.op(record.Put, "line", 1, 1)).Err, side.ErrForbidden)
	outlook, err := f.side.TendLog(f.ctx)
	f.require(strings.Contains(fmt.Sprint(outlook.Warnings), "GRANT shop"), "got the warnings %q, and %v", outlook.Warnings, err)
}
