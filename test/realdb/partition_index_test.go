package realdb

import (
	"fmt"
	"testing"
)

func TestTextTooLongForOnePartitionsIndexGetsOneAnswerOnBothSides(t *testing.T) {
	m := migrate(t, setup{schema: `
		CREATE TABLE pay (id int PRIMARY KEY, note text, mail text) PARTITION BY RANGE (id);
		CREATE TABLE pay_a (mail text, note text, id int NOT NULL); ALTER TABLE pay ATTACH PARTITION pay_a FOR VALUES FROM (0) TO (10);
		CREATE TABLE pay_b PARTITION OF pay FOR VALUES FROM (10) TO (30) PARTITION BY RANGE (id);
		CREATE TABLE pay_b1 PARTITION OF pay_b FOR VALUES FROM (10) TO (20); CREATE TABLE pay_b2 PARTITION OF pay_b DEFAULT;
		CREATE TABLE pay_c PARTITION OF pay DEFAULT;
		CREATE INDEX ON pay_a (note); CREATE INDEX ON pay_b2 (note); CREATE INDEX ON pay_b (lower(mail)) WHERE note IS NULL;
		CREATE DOMAIN code AS varchar(9); CREATE TABLE hashed (id code PRIMARY KEY, note text) PARTITION BY HASH (id);
		CREATE TABLE hashed_all PARTITION OF hashed FOR VALUES WITH (MODULUS 1, REMAINDER 0); CREATE INDEX ON hashed_all (note);
		CREATE TABLE named (id text COLLATE "und-x-icu" PRIMARY KEY, note text) PARTITION BY RANGE (id);
		CREATE TABLE named_early PARTITION OF named FOR VALUES FROM (MINVALUE) TO ('m'); CREATE TABLE named_late PARTITION OF named DEFAULT;
		CREATE INDEX ON named_early (note)`})
	note, mail := fmt.Sprintf(`"note": %q`, incompressible()), fmt.Sprintf(`"mail": %q`, incompressible())
	compressible := fmt.Sprintf(`"note": "%05000d"`, 0)
	const refused, taken = "54000", `"results"`
	ask := func(side int) {
		for _, c := range []struct {
			op           string
			id           int
			values, want string
		}{
			{"put", 0, note, refused}, {"put", 10, note, taken}, {"put", 20, note, refused}, {"put", 30, note, taken},
			{"put", 0, mail, taken}, {"put", 10, mail, refused}, {"put", 20, mail, refused}, {"put", 20, mail + `, "note": ""`, taken},
			{"update", 0, note, refused}, {"update", 20, `"note": null`, refused}, {"update", 30, mail, taken},
		} {
			m.expectReply(c.want, gatewayOp(c.op, "pay", c.id+side, c.values))
		}
		for _, c := range [][4]string{{"hashed", "a", note, refused}, {"hashed", "a", compressible, taken}, {"named", "B", note, refused}, {"named", "Z", note, taken}} {
			m.expectReply(c[3], fmt.Sprintf(`{"op": "put", "table": %q, "key": ["%s%d"], "values": {%s}}`, c[0], c[1], side, c[2]))
		}
	}
	m.awaitReply(`"side":"source"`, gatewayOp("get", "pay", 1, ""))
	ask(1)
	m.cutover()
	ask(2)
	m.rollback()
}
