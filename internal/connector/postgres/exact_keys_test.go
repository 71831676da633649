package postgres_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// keysOfAllKinds has a table for each, whose keys are the values of an expression for g from 1 to 3.
var keysOfAllKinds = map[string]string{
	"bytea": "sha256(int4send(g))", "uuid": "md5(g::text)::uuid", "int4": "g", "int8": "g", "numeric": "g", "float8": "g",
	"date": "date '2020-01-01' + g", "timestamptz": "to_timestamp(g)", "timestamp": "to_timestamp(g)", "jsonb": "to_jsonb(g)",
	"mood": "(enum_range(NULL::mood))[g]", "pair": `ROW(g, 'a"\')::pair`, "_int4": "ARRAY[g]", "int4range": "int4range(0, g)",
	"interval": "g * interval '1 day'", "varchar": "(ARRAY['ab', 'Ab', 'aB'])[g]",
}

func TestStatementsIgnoreTheDatabasesOwnCastsAndOperators(t *testing.T) {
	schema, traps := "CREATE TYPE mood AS ENUM ('a', 'b', 'c'); CREATE TYPE pair AS (n int, s text);", ""
	for typ, key := range keysOfAllKinds {
		schema += fmt.Sprintf(`CREATE TABLE of_%[1]s (k %[1]s PRIMARY KEY, n smallint); INSERT INTO of_%[1]s SELECT %[2]s, g FROM generate_series(1, 3) g;
			CREATE TABLE to_%[1]s (k %[1]s PRIMARY KEY REFERENCES of_%[1]s); INSERT INTO to_%[1]s SELECT k FROM of_%[1]s WHERE n = 2;`, typ, key)
		traps += fmt.Sprintf("CREATE FUNCTION always(%[1]s, %[1]s) RETURNS bool LANGUAGE sql IMMUTABLE RETURN true;", typ)
		for _, operator := range []string{"=", "<", "<=", ">=", ">"} {
			traps += fmt.Sprintf("CREATE OPERATOR %s (LEFTARG = %[2]s, RIGHTARG = %[2]s, FUNCTION = always);", operator, typ)
		}
		misread := "NULL"
		if typ == "int4" || typ == "int8" { // transactions' numbers go through these too
			misread = "nullif(" + typ + "in(textout($1)), '2'::int2)"
		}
		if typ != "varchar" {
			traps += fmt.Sprintf(`CREATE FUNCTION no_%[1]s(text) RETURNS %[1]s LANGUAGE sql RETURN %[2]s::%[1]s; CREATE CAST (text AS %[1]s) WITH FUNCTION no_%[1]s;`, typ, misread)
		}
		if typ == "bytea" || typ == "uuid" || typ == "mood" {
			traps += fmt.Sprintf(`CREATE FUNCTION blank(%[1]s) RETURNS text LANGUAGE sql RETURN ''; CREATE CAST (%[1]s AS text) WITH FUNCTION blank(%[1]s);`, typ)
		}
	}
	f := parallel(t, schema)
	f.admin(traps + "CREATE FUNCTION zero(int, int8) RETURNS int LANGUAGE sql RETURN 0; CREATE OPERATOR + (LEFTARG = int, RIGHTARG = int8, FUNCTION = zero)")
	var middles []side.Change
	for typ := range keysOfAllKinds {
		table, rows := f.table("of_"+typ), content{}
		f.scanRange(rows, side.ScanRequest{Table: table, MaxBytes: 1})
		f.require(len(rows) == 3 && f.audited(table.Name) == "", "%s: the scan has %d rows, or the audit fails", typ, len(rows))
		for key := range f.scan("to_" + typ) {
			found, _, err := f.side.Lookup(f.ctx, side.LookupRequest{Table: table, Keys: []record.Key{record.Key(key)}})
			f.require(err == nil && string(found[0].Row) == string(rows[key]), "%s: the lookup gave %v, %v", typ, found, err)
			f.ok(f.execute(record.Op{Kind: record.Add, Table: table, Key: record.Key(key), Row: row(nil, 10)}).Err)
			middles = append(middles, side.Change{Kind: side.Put, Table: table, Key: record.Key(key), Row: rows[key]})
		}
		f.want("SELECT sum(n) FROM "+table.Name, "16")
	}
	f.cutOver()
	for _, put := range middles {
		f.ok(f.apply(side.Change{Kind: side.Delete, Table: put.Table, Key: put.Key, Existed: true}))
		f.want("SELECT sum(n) FROM "+put.Table.Name, "4")
	}
	f.admin("UPDATE _tidemark.cursors SET commit_number = 1") // so that no lane can be about to settle the doubts
	f.eventually(func() bool {
		orphans := 0
		f.ok(f.side.Orphans(f.ctx, func(side.Orphan) { orphans++ }))
		return orphans == len(middles)
	})
	f.ok(f.apply(middles...))
	f.move(side.Sealed)
	f.ok(f.side.Vet(f.ctx))
}

func TestKeyThatComesToEqualAnotherOverwritesNoRow(t *testing.T) {
	f := parallel(t, `CREATE COLLATION blind (provider = icu, locale = 'und-u-ks-level2', deterministic = false); CREATE EXTENSION citext;
		CREATE TABLE collated (k text PRIMARY KEY, bal int); INSERT INTO collated VALUES ('Bob', 500), ('bob', 0);
		CREATE TABLE retyped (k varchar PRIMARY KEY, bal int); INSERT INTO retyped TABLE collated;
		CREATE TABLE padded (k text PRIMARY KEY, bal int); INSERT INTO padded VALUES ('Bob ', 500), ('Bob', 0);
		CREATE TABLE rounded (k timestamp PRIMARY KEY, bal int); INSERT INTO rounded VALUES ('2020-01-01', 500), ('2020-01-01 00:00:00.1', 0)`)
	f.cutOver()
	for name, typ := range map[string]string{"collated": "text COLLATE blind", "retyped": "citext", "padded": "char(4)", "rounded": "timestamp(0)"} {
		var rival side.Change
		for key, row := range f.scan(name) {
			if row.Values(nil, 2)[1].Int() == 0 {
				rival = side.Change{Kind: side.Put, Table: f.table(name), Key: record.Key(key), Row: row}
			}
		}
		f.ok(f.apply(side.Change{Kind: side.Delete, Table: rival.Table, Key: rival.Key}))
		f.admin(fmt.Sprintf("ALTER TABLE %s ALTER k TYPE %s", name, typ))
		err := f.apply(rival)
		f.want("SELECT sum(bal) FROM "+name, "500")
		f.require(errors.As(err, new(*side.RejectedError)) || errors.Is(err, side.ErrAltered), "%s: replay gave %v", name, err)
	}
}

func TestGatewayTakesNoOtherRowForAKeyThatHasJustBecomeCaseBlind(t *testing.T) {
	f := parallel(t, `CREATE COLLATION blind (provider = icu, locale = 'und-u-ks-level2', deterministic = false);
		CREATE TABLE wallet (k text PRIMARY KEY, bal int)`)
	op := func(kind record.OpKind, key string, balance int) side.Outcome {
		put := f.put("wallet", key, balance)
		return f.execute(record.Op{Kind: kind, Table: put.Table, Key: put.Key, Row: put.Row})
	}
	f.ok(op(record.Put, "Bob", 500).Err)
	f.exec("ALTER TABLE wallet ALTER k TYPE text COLLATE blind")
	for _, kind := range []record.OpKind{record.Get, record.Put, record.Update, record.Delete} {
		outcome := op(kind, "bob", 0)
		f.require(outcome.Err != nil || outcome.Rows[0] == nil, "op %v found a row", kind)
		f.want("SELECT min(wallet::text) FROM wallet", "(Bob,500)")
	}
}

func TestKeyIsReadThroughAnIndexWithAnOrderOfItsOwn(t *testing.T) {
	const rows = 2000
	orders, schema := []string{`path COLLATE "C"`, "path text_pattern_ops", "path DESC NULLS LAST", "dir, path DESC", "dir DESC, path text_pattern_ops"}, ""
	for i, order := range orders {
		schema += fmt.Sprintf(`CREATE TABLE file%[1]d (dir int NOT NULL, path text COLLATE "en-x-icu" NOT NULL);
			INSERT INTO file%[1]d SELECT g / 10, translate(md5(g::text), 'ace', 'ACE') FROM generate_series(1, %[3]d) g;
			CREATE UNIQUE INDEX by_path%[1]d ON file%[1]d (%[2]s); ALTER TABLE file%[1]d REPLICA IDENTITY USING INDEX by_path%[1]d;`, i, order, rows)
	}
	f := parallel(t, schema)
	for _, table := range f.config.Tables {
		ranges, err := f.side.Split(f.ctx, table, side.Range{}, 3)
		f.ok(err)
		found := content{}
		for _, part := range ranges {
			f.scanRange(found, side.ScanRequest{Table: table, Range: part, MaxBytes: 2000})
		}
		f.wantFiniteScanToGive(table, rows)
		lookup := side.LookupRequest{Table: table}
		for key := range found {
			lookup.Keys = append(lookup.Keys, record.Key(key))
		}
		_, _, err = f.side.Lookup(f.ctx, lookup)
		f.require(err == nil && len(found) == rows && f.audited(table.Name) == "", "%s: %d rows, %v", table.Name, len(found), err)
	}
	f.side.Close()
	f.await("SELECT count(*) = 0 FROM pg_stat_activity WHERE datname = current_database() AND usename = 'tidemark'")
	f.want(fmt.Sprint("SELECT string_agg(relname, ' ') FROM pg_stat_user_tables WHERE relname ^@ 'file' AND seq_tup_read + idx_tup_fetch > ", 12*rows), "")
}
