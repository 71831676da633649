package realdb

import (
	"strings"
	"testing"
)

func TestModelsHaveTheFieldsAndClaimsOfThePlan(t *testing.T) {
	m := migrate(t, setup{file: "mapping: {acct: {claims: true, columns: {note: {field: a.note}}}}", schema: `
		CREATE TABLE acct (id int PRIMARY KEY, cap bigint NOT NULL, note text, at timestamptz DEFAULT now(), email text CONSTRAINT first_name UNIQUE)`})
	command := []string{"models", "-f", m.file(), "--as", "json-schema"}
	wantModels := func(parts ...string) {
		t.Helper()
		printed := strings.Join(strings.Fields(m.cli.Must(command...)), "")
		for _, part := range parts {
			if !strings.Contains(printed, part) {
				t.Errorf("the models lack %s: %s", part, printed)
			}
		}
	}
	const claim, limit, memo = `"receipt":"_tidemark_claimed.first_name"`, `"name":"daily_limit","field":"cap"`, `"name":"memo","field":"a.note"`
	m.sql("ALTER TABLE acct RENAME CONSTRAINT first_name TO second_name")
	wantModels(claim)
	m.awaitSchema()
	m.cutover()
	m.sql("ALTER TABLE acct RENAME cap TO daily_limit; ALTER TABLE acct RENAME note TO memo")
	wantModels(claim, limit, memo)
	m.cli.Refused("--control", append(command, "--control=,")...)
	m.awaitSchema()
	m.cli.Must("finish")
	wantModels(claim, limit, memo, `"default":"now"`)
	m.cli.Refused("--control", append(command, "--control=,")...)

	m.asAdmin("DROP TABLE acct")
	m.cli.Refused("create it there again", command...)
	m.sql("CREATE TABLE acct (id int PRIMARY KEY, daily_limit bigint NOT NULL, memo text, at timestamptz DEFAULT now(), email text)")
	wantModels(claim, limit, memo, `"default":"now"`)
}
