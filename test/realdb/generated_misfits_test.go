package realdb

import "testing"

func TestGeneratedValueThatDoesNotFitItsColumnIsRefusedOnBothSides(t *testing.T) {
	m := migrate(t, setup{schema: `CREATE DOMAIN code AS varchar(3);
		CREATE TABLE names (id int PRIMARY KEY, a text, b text, c text, d text, e text, held int,
			stored varchar(3) GENERATED ALWAYS AS (upper(a)) STORED, virtual char(3) GENERATED ALWAYS AS (b || '') VIRTUAL,
			coded code GENERATED ALWAYS AS (c || '') STORED, listed varchar(3)[] GENERATED ALWAYS AS (ARRAY[d]) STORED,
			flags varbit(3) GENERATED ALWAYS AS (substring(B'11111' FOR length(e))) STORED,
			free int NOT NULL GENERATED ALWAYS AS (9 - held) STORED);
		INSERT INTO names (id, held) VALUES (1, 0), (2, 0)`})
	ask := func(id int) {
		for _, values := range []string{`"a": "euro"`, `"b": "euro"`, `"c": "euro"`, `"d": "euro"`, `"e": "euro"`, `"held": null`} {
			m.expectReply(`"code":"invalid"`, gatewayOp("update", "names", id, values))
		}
		m.expectReply(`"stored":"E\"R","virtual":"é  ","coded":"eur","listed":["{,}"],"flags":"11","free":8`,
			gatewayOp("update", "names", id, `"a": "e\"r  ", "b": "é", "c": "eur", "d": "{,}", "e": "ab", "held": 1`))
	}
	ask(1)
	m.cutover()
	ask(2)
	m.rollback()
	m.prove()
}
