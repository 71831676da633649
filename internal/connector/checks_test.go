package connector

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"
	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"

	"github.com/tidemark/tidemark/internal/connector/postgres/catalog"
	"github.com/tidemark/tidemark/internal/core/mapping"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

// checkedColumns has each column's type, and values that lie at the edges of the checks.
var checkedColumns = []struct{ name, typ, values string }{
	{"s", "smallint", "0|1|-1|7|32767|-32768"},
	{"i", "int DEFAULT -3", "0|1|-1|-3|100|2147483647|-2147483648"},
	{"b", "bigint", "0|1|-1|100|-500|-501|9007199254740993|9223372036854775807|-9223372036854775808"},
	{"d", "numeric(12, 2)", "0|0.01|-0.01|0.25|1|100|-500|9999999999.99|NaN"},
	{"e", "numeric(9, 4)", "0|0.0001|0.01|0.25|1|-1|100|NaN"},
	{"n", "numeric", "0|1|1.00|0.5|-500|100|NaN|Infinity|-Infinity|1e40|-1e40|1e-40|1.0000000000000000000000000000000000000001|" +
		"0.9999999999999999999999999999999999999999|1.0000000000000000000000000000000000000000|-500.00000000000000000000000000000000000001"},
	{"f", "float8", "0|-0|0.1|1|-1|NaN|Infinity|-Infinity|5e-324"},
	{"r", "real", "0|0.1|1|NaN"},
	{"t", "text DEFAULT 'new'", "|new|paid|USD|USD |USD\n|usd|ÄÖÜ| |a@b.c|$t|😀😀😀"},
	{"v", "varchar(5)", "|new|USD|USD |a.b"},
	{"c", "char(3)", "|US|USD|EUR| US"},
	{"m", "mood", "sad|ok"},
	{"y", "boolean", "t|f"},
	{"z", "boolean", "t|f"},
	{"u", "uuid", "00000000-0000-0000-0000-000000000000|ffffffff-0000-0000-0000-000000000001"},
	{"day", "date", "2020-01-01|2019-12-31|0044-03-15 BC|infinity|-infinity"},
	{"since", "timestamptz", "2020-01-01 00:00:00+00|2020-01-01 00:00:00.000001+00|2020-01-01 00:00:00.000999+00|1969-12-31 23:59:59.9995+00|infinity|-infinity"},
	{"till", "timestamptz", "2020-01-01 00:00:00+00|2020-01-01 00:00:00.000002+00|2020-01-01 00:00:00.001+00|1969-12-31 23:59:59.9996+00|infinity"},
	{"j", "jsonb", `null|{}|[null]`},
}

// keptChecks must be kept in full.
var keptChecks = []string{
	"b >= 0", "b >= -500", "0 < i", "b <> 9007199254740992", "s BETWEEN 0 AND 7", "i NOT BETWEEN -1 AND 1", "b > 0.5", "i IN (0, -3, 100)", "s NOT IN (1, 7)",
	"d >= 0", "d <= 100", "d <> 'NaN'", "d = e", "d > e", "d IN (0.25, 1)", "i <= d", "d > -0.01",
	"n >= 0", "n > 0", "n <= 1", "n < 1", "n = 1", "1 <= n", "n >= -500", "n <> 0.5", "n < 'Infinity'", "n > '-Infinity'", "n <> 'NaN'",
	"f >= 0", "f < 0.1", "f <> 'NaN'", "r <= 0.1", "r = 0.1::real", "f > r", "f > -1",
	"b + i >= 0", strings.Repeat("d + ", 15) + "e > 0", "i + i > 0", "s + s <> 0", "b - i <= 100", "b * b >= 0", "b * b * d > 0", "s * i < 100", "d + e >= 0", "d - e = 0", "d * i <= 100", "d * e > 0.0001", "b - 0.5 > 0",
	"i < 0 OR i + i > 0", "i > 0 AND i * i > 0", "COALESCE(s, i + i) > 0", "COALESCE(d, 0) + COALESCE(e, 0) <= 100",
	"t <> ''", "t = 'new'", "t IN ('new', '$t')", "v IN ('new', 'USD')", "v NOT IN ('USD')", "t = v", "c = 'US'", "c IN ('USD', 'US ')", "c = v", "c::text = t", "t || v <> 'USD'",
	"length(t) = 3", "char_length(c) = 2", "length(btrim(t)) > 0", "trim(v) <> 'USD'",
	"t ~ '^[A-Z]{3}$'", "c ~ '^[A-Z]{2} $'", "t ~ '^.{3}$'", "t ~ '^USD.$'", "v !~ '^[^@]+@[^@]+\\.[a-z]+$'", "t ~ '^[^@]+@[a-z]+\\.[a-z]+$'", "v || c ~ '^.*S.+$'", "v ~ '^(new|USD)( )?$'",
	"m = 'ok'", "m IN ('ok', 'sad')", "m::text <> t",
	"y", "NOT y", "y OR z", "y AND z", "y = z", "y < z", "y = true", "y IS TRUE", "y IS NOT TRUE", "y IS FALSE", "y IS NOT FALSE", "y IS DISTINCT FROM z", "d IS NOT DISTINCT FROM e",
	"(y IS NULL) = (j IS NULL)", "j IS NOT NULL", "i IS NOT NULL", "num_nonnulls(s, t, j) = 2", "num_nulls(u, i) < 1", "y::int + z::int = 1", "(b + 1) IS NULL",
	"u <> '00000000-0000-0000-0000-000000000000'", "day >= '2020-01-01'", "day < 'infinity'", "till > since", "till = since", "since > '2020-01-01 00:00:00.000001+00'", "till < '1970-01-01+00'",
}

// lostChecks mean something else to MongoDB, or may, or can be judged for most rows only.
var lostChecks = []string{
	"t > 'a'", "t = lower(t)", "t <> true::text", "b / 2 > 0", "f + f > 0", "b > f", "n + 1 > 0", "n >= d", "n IN (0, 1)", "d * d * d > 0", "b::int > 0", "d::int > 0", "m > 'sad'",
	"t !~ '^[^@]+@[^@]+\\.[a-z]+$'", "t ~ '^.*S.+$'", "t ~* 'usd'", "t ~ '^\\w+$'", "t ~ '^(a+)+$'", "t LIKE 'U%'", "day < since", "since < now()", "t COLLATE \"C\" <> 'a'", "j <> '{}'", "i IN (1, NULL)", "v::varchar(2) = 'US'",
	strings.Repeat("s + ", 60) + "s > 0", "CASE WHEN y THEN b > 0 ELSE true END",
}

func TestValidatorJudgesEachCheckAsPostgresDoes(t *testing.T) {
	t.Parallel()
	pg, db := pgtest.New(t), mongotest.New(t, mongotest.Options{CacheGiB: 0.25}).Admin.Database("checks")
	seed := rand.Uint64()
	t.Log("seed", seed)
	random := rand.New(rand.NewPCG(seed, 0))
	checks := slices.Clone(keptChecks)
	for range 40 {
		pick := func() string { return keptChecks[random.IntN(len(keptChecks))] }
		forms := []string{"(%s) OR (%s) AND (%s)", "NOT ((%s) AND (%s)) OR (%s) IS NULL", "((%s) = (%s)) IS NOT FALSE AND (%s)", "COALESCE(%s, %s) <> (%s)"}
		checks = append(checks, fmt.Sprintf(forms[random.IntN(len(forms))], pick(), pick(), pick()))
	}
	kept := len(checks)
	checks = append(checks, lostChecks...)
	rows := randomRows(random)
	pg.MustExec(t, pgtest.App, checkedSchema(checks, rows))
	pool, err := pgxpool.New(t.Context(), pg.URL(pgtest.App)+"&timezone=UTC")
	must(t, err)
	defer pool.Close()
	relations, _, err := catalog.Load(t.Context(), pool, nil)
	must(t, err)
	documents := map[bool][]any{}
	for _, r := range relations {
		tables, problems := mapping.Apply([]*record.Table{r.Table}, mapping.Rules{r.Table.Name: {Columns: map[string]mapping.ColumnRule{"d": {Field: "sum.d"}}}})
		if len(problems) > 0 {
			t.Fatal(problems)
		}
		stored, err := json.Marshal(tables[0]) // as a plan is
		table := &record.Table{Takeovers: tables[0].Takeovers}
		must(t, errors.Join(err, json.Unmarshal(stored, table)))
		codec := mapping.NewCodec(table)
		if table.Name == "base" {
			documents[false], documents[true] = documentsOf(t, pool, r, codec)
			continue
		}
		var n int
		_, err = fmt.Sscanf(table.Name, "t%d", &n)
		must(t, err)
		listed := slices.ContainsFunc(table.Takeovers, func(takeover record.Takeover) bool { return takeover.Kind == record.CheckTakeover })
		if listed != (n >= kept) {
			t.Errorf("%s falls to the application: %t", checks[n], listed)
		}
		if len(table.Checks) == 0 {
			continue
		}
		var want []int
		must(t, pool.QueryRow(t.Context(), "SELECT refused($1)", table.Name).Scan(&want))
		for byDriver, all := range documents {
			got := refusedBy(t, db, fmt.Sprint(table.Name, byDriver), codec.Breach(table.Checks[0]), all)
			for id := range rows {
				if here, there := slices.Contains(got, id), slices.Contains(want, id); here != there && (here || !listed) {
					t.Errorf("%s: MongoDB refuses: %t, and PostgreSQL: %t, of %v", checks[n], here, there, all[id])
					break
				}
			}
		}
	}
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func randomRows(random *rand.Rand) (rows []string) {
	for id := range 250 {
		row := []string{fmt.Sprint(id)}
		for _, c := range checkedColumns {
			values := strings.Split(c.values, "|")
			if i := random.IntN(len(values) + 1); i < len(values) {
				row = append(row, "'"+values[i]+"'")
			} else {
				row = append(row, "NULL")
			}
		}
		rows = append(rows, "("+strings.Join(row, ", ")+")")
	}
	return rows
}

// checkedSchema has the rows in the table base, a table for each check, and a function that lists the rows which one of those refuses.
func checkedSchema(checks, rows []string) string {
	var schema strings.Builder
	schema.WriteString("CREATE TYPE mood AS ENUM ('sad', 'ok'); CREATE TABLE base (id int PRIMARY KEY")
	for _, c := range checkedColumns {
		fmt.Fprintf(&schema, ", %s %s", c.name, c.typ)
	}
	schema.WriteString("); INSERT INTO base VALUES " + strings.Join(rows, ", ") + `;
		CREATE FUNCTION refused(name text, OUT ids int[]) LANGUAGE plpgsql AS $$
		DECLARE id int;
		BEGIN
			FOR id IN SELECT base.id FROM base LOOP
				BEGIN EXECUTE format('INSERT INTO %I SELECT * FROM base WHERE id = %s', name, id);
				EXCEPTION WHEN check_violation OR data_exception THEN ids := ids || id; END;
			END LOOP;
		END $$;`)
	for n, check := range checks {
		fmt.Fprintf(&schema, "CREATE TABLE t%d (LIKE base INCLUDING ALL, CHECK (%s));", n, check)
	}
	return schema.String()
}

// documentsOf returns a table's rows as the mapping writes them, and as a driver might.
func documentsOf(t *testing.T, pool *pgxpool.Pool, r *catalog.Relation, codec *mapping.Codec) (mapped, byDriver []any) {
	rows, err := pool.Query(t.Context(), "SELECT * FROM base ORDER BY id", pgx.QueryExecModeSimpleProtocol)
	must(t, err)
	for rows.Next() {
		var row record.Row
		for i, text := range rows.RawValues() {
			if text == nil {
				row = append(row, record.NewRow(record.Value{})...)
			} else {
				row, err = r.Columns[i].Codec.AppendParsed(row, text)
				must(t, err)
			}
		}
		document, err := codec.AppendDocument(nil, row)
		must(t, err)
		mapped, byDriver = append(mapped, bson.Raw(document)), append(byDriver, respelled(t, codec, document))
	}
	must(t, rows.Err())
	return mapped, byDriver
}

// respelled leaves out each field, or else writes it as a double, wherever the document then reads as the same row.
func respelled(t *testing.T, codec *mapping.Codec, document bson.Raw) bson.Raw {
	row, err := codec.AppendRow(nil, document)
	must(t, err)
	elements, err := document.Elements()
	must(t, err)
	for _, element := range elements[1:] {
		var fields bson.D
		must(t, bson.Unmarshal(document, &fields))
		i := slices.IndexFunc(fields, func(e bson.E) bool { return e.Key == element.Key() })
		spellings := []bson.D{slices.Delete(slices.Clone(fields), i, i+1)}
		for _, number := range []float64{0, 1, -1, 0.25, 0.5, 100, -500, 32767, 2147483647, -2147483648} {
			for _, value := range []any{number, bson.D{{Key: "d", Value: number}}} {
				spellings = append(spellings, slices.Replace(slices.Clone(fields), i, i+1, bson.E{Key: element.Key(), Value: value}))
			}
		}
		for _, spelling := range spellings {
			other, err := bson.Marshal(spelling)
			must(t, err)
			if same, err := codec.AppendRow(nil, other); err == nil && slices.Equal(same, row) {
				document = other
				break
			}
		}
	}
	return document
}

// refusedBy returns the places of the documents that a validator refuses. It is a real one, since MongoDB's report of a refusal can fail by itself.
func refusedBy(t *testing.T, db *mongo.Database, name string, breach bson.D, documents []any) (places []int) {
	must(t, db.CreateCollection(t.Context(), name, options.CreateCollection().SetValidator(bson.M{"$nor": bson.A{breach}})))
	_, err := db.Collection(name).InsertMany(t.Context(), documents, options.InsertMany().SetOrdered(false))
	failures, ok := errors.AsType[mongo.BulkWriteException](err)
	if !ok {
		must(t, err)
	}
	for _, failure := range failures.WriteErrors {
		if places = append(places, failure.Index); failure.Code != 121 {
			t.Fatal(failure)
		}
	}
	return places
}
