package realdb

import "testing"

func TestResendHearsThatItsIDExistsWhereverThatComes(t *testing.T) {
	m := migrate(t, setup{schema: `CREATE TABLE acct (id int PRIMARY KEY, bal int CHECK (bal >= 0)); CREATE TABLE pay (id int PRIMARY KEY);
		CREATE TABLE hold (id int PRIMARY KEY, gone bool); INSERT INTO hold VALUES (1);
		CREATE FUNCTION soften() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN UPDATE public.hold SET gone = true WHERE id = old.id AND gone IS NULL; RETURN NULL; END';
		CREATE TRIGGER soften BEFORE DELETE ON hold FOR EACH ROW EXECUTE FUNCTION soften()`})
	id := 0
	twice := func(refusal string, ops ...string) {
		id++
		m.awaitReply(`"results"`, gatewayOp("put", "acct", 1, `"bal": 100`))
		for _, reply := range []string{`"results"`, `"code":"exists"`} {
			m.expectReply(reply, append(ops, gatewayOp("insert", "pay", id, ""))...)
		}
		outbox := gatewayOp("insert", "pay", 0, "")
		m.expectReply(`"code":"exists"`, append(ops, gatewayOp("insert", "pay", id, ""), outbox)...)
		m.expectReply(refusal, append(ops, outbox)...)
	}
	ask := func() {
		twice(`"code":"invalid"`, gatewayOp("add", "acct", 1, `"bal": -80`))
		twice(`"code":"overflow"`, gatewayOp("add", "acct", 1, `"bal": 2000000000`))
		twice(`"code":"not_found"`, gatewayOp("update", "acct", 1, `"bal": 0`), gatewayOp("delete", "acct", 1, ""))
	}
	ask()
	twice(`"code":"invalid"`, gatewayOp("delete", "hold", 1, ""))
	m.cutover()
	ask()
}
