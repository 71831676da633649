package postgres_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/core/mapping"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// A tax finds its root by a lookup, and a rate by its key and then that lookup.
const invoiceFamily = `
	CREATE TABLE invoices (id int8 PRIMARY KEY, note text);
	CREATE TABLE address (invoice int4 PRIMARY KEY REFERENCES invoices ON DELETE CASCADE, city text);
	CREATE TABLE lines (id int PRIMARY KEY, invoice int8 NOT NULL REFERENCES invoices ON DELETE CASCADE DEFERRABLE INITIALLY DEFERRED, item text);
	CREATE UNIQUE INDEX lines_link ON lines (invoice, id); ALTER TABLE lines REPLICA IDENTITY USING INDEX lines_link;
	CREATE TABLE taxes (line int REFERENCES lines ON DELETE CASCADE, code text, PRIMARY KEY (line, code));
	CREATE TABLE rates (code text, line int, n int, PRIMARY KEY (line, code, n), FOREIGN KEY (code, line) REFERENCES taxes (code, line) ON DELETE CASCADE) PARTITION BY HASH (n);
	CREATE TABLE rates_0 PARTITION OF rates FOR VALUES WITH (MODULUS 2, REMAINDER 0); CREATE TABLE rates_1 PARTITION OF rates FOR VALUES WITH (MODULUS 2, REMAINDER 1);
	INSERT INTO invoices VALUES (1, 'a'), (2, 'b'), (3, NULL); INSERT INTO address VALUES (2, 'Oslo');
	INSERT INTO lines VALUES (11, 1, 'z'), (12, 1, 'y'), (21, 2, NULL); INSERT INTO taxes VALUES (11, 'vat'), (11, 'city'); INSERT INTO rates VALUES ('vat', 11, 5)`

func withInvoices(t *testing.T, more string) *fixture {
	t.Parallel()
	f := unprepared(t, sharedDatabase(t), invoiceFamily+";"+more)
	var problems []side.Problem
	f.config.Tables, problems = mapping.Apply(f.config.Tables, mapping.Rules{
		"address": {Embed: &mapping.EmbedRule{In: "invoices", One: true}}, "lines": {Embed: &mapping.EmbedRule{In: "invoices", OrderBy: []string{"item"}}},
		"taxes": {Embed: &mapping.EmbedRule{In: "lines"}}, "rates": {Embed: &mapping.EmbedRule{In: "taxes"}},
	})
	f.require(len(problems) == 0, "%v", problems)
	f.side.Close()
	f.side = f.open()
	f.prepare()
	return f
}

func (f *fixture) invoiceKeys(ids ...int64) (keys []record.Key) {
	for _, id := range ids {
		keys = append(keys, f.table("invoices").AppendKey(nil, record.IntValue(id)))
	}
	return keys
}

func TestScanAndLookupGiveWholeFamilies(t *testing.T) {
	f := withInvoices(t, "")
	root, scanned := f.table("invoices"), content{}
	f.scanRange(scanned, side.ScanRequest{Table: root, MaxBytes: 1, Hash: []uint32{1}})
	entries, _, err := f.side.Lookup(f.ctx, side.LookupRequest{Table: root, Keys: f.invoiceKeys(1, 2, 3, 4)})
	f.ok(err)
	for i, want := range []string{
		`{"id":1,"note":"a","address":[],"lines":[{"id":12,"item":"y","taxes":[]},{"id":11,"item":"z","taxes":[{"code":"city","rates":[]},{"code":"vat","rates":[{"n":5}]}]}]}`,
		`{"id":2,"note":"b","address":[{"city":"Oslo"}],"lines":[{"id":21,"item":null,"taxes":[]}]}`,
		`{"id":3,"note":null,"address":[],"lines":[]}`, `null`,
	} {
		for _, row := range []record.Row{entries[i].Row, scanned[string(entries[i].Key)]} {
			got := string(root.AppendRowJSON(nil, row))
			f.require(got == want, "got %s, want %s", got, want)
		}
	}
}

func TestChangesToChildrenMarkTheirRoots(t *testing.T) {
	f := withInvoices(t, "")
	log := f.openLog(f.start)
	for _, step := range [][2]string{
		{"UPDATE lines SET item = 'x' WHERE id = 12", `{"id":1,"lines":null}`},
		{"UPDATE lines SET invoice = 3 WHERE id = 12", `{"id":1,"lines":null} {"id":3,"lines":null}`},
		{"DELETE FROM address", `{"id":2,"address":null}`},
		{"INSERT INTO rates VALUES ('city', 11, 1)", `{"id":1,"lines":null}`},
		{"UPDATE invoices SET note = 'c' WHERE id = 3", `{"id":3,"note":"c"}`},
		{"INSERT INTO lines VALUES (41, 4); INSERT INTO invoices VALUES (4)", `{"id":4,"lines":null} {"id":4,"note":null,"address":null,"lines":null}`},
		{"INSERT INTO taxes VALUES (41, 'vat'); UPDATE lines SET invoice = 2 WHERE id = 41", `{"id":2,"lines":null} {"id":4,"lines":null} {"id":2,"lines":null}`},
		{"DELETE FROM lines WHERE id = 41", `{"id":2,"lines":null} delete of key [41,"vat"] of table "taxes" on the source`},
		{"TRUNCATE rates", `invoices: truncate of table "rates" on the source`},
		{"ALTER TABLE lines REPLICA IDENTITY DEFAULT; UPDATE lines SET invoice = 1 WHERE id = 12", `invoices: in its embedded table "lines", the replica identity does not cover column "invoice", which names the parent`},
	} {
		f.exec(step[0])
		var got []string
		for _, c := range f.drain(log, f.head()) {
			switch brief := plan.ForeignWriteOf(side.Source, 0, &c).Brief(); {
			case c.Kind == side.Reshape:
				got = append(got, c.Table.Name+": "+c.Problem)
			case c.Kind == side.Truncate:
				got = append(got, c.Table.Name+": "+brief)
			case c.Key == nil:
				got = append(got, brief)
			default:
				got = append(got, string(c.Table.AppendRowJSON(nil, c.Row)))
			}
		}
		f.require(strings.Join(got, " ") == step[1], "%s gave %s, want %s", step[0], got, step[1])
	}
}

func TestReadsOfFamiliesAreBounded(t *testing.T) {
	f := withInvoices(t, `INSERT INTO lines SELECT 100 + g, 2, repeat('x', 1 << 20) FROM generate_series(1, 30) g;
		INSERT INTO lines SELECT 200 + g, 3, repeat('x', 1 << 10) FROM generate_series(1, 100) g`)
	root := f.table("invoices")
	chunk, err := f.side.Scan(f.ctx, side.ScanRequest{Table: root, MaxBytes: 1 << 20})
	f.ok(err)
	looked, _, err := f.side.Lookup(f.ctx, side.LookupRequest{Table: root, Keys: f.invoiceKeys(1, 2, 3)})
	f.ok(err)
	for _, entries := range [][]side.Entry{chunk.Entries, looked} {
		f.require(len(entries) == 3 && entries[0].Row != nil && len(entries[2].Row) > 100<<10, "the families beside one that is too large are not whole")
		f.require(entries[1].Row == nil && strings.Contains(entries[1].Problem, "16 MiB"), "a family of 30 MiB has the problem %q", entries[1].Problem)
	}
	_, _, err = f.side.Lookup(f.ctx, side.LookupRequest{Table: root, Keys: f.invoiceKeys(3, 1), MaxBytes: 50 << 10})
	f.fails(err, side.ErrTooLarge)
}

func TestAuditFindsTheChildrenThatNoFamilyHas(t *testing.T) {
	const ready = "UPDATE pg_index SET indisready = %t WHERE indexrelid = 'lines_link'::regclass"
	for want, damage := range map[string][]string{
		`"rates" have no parent`: {"SET session_replication_role = replica; INSERT INTO rates VALUES ('none', 11, 1)"},
		`"lines" is read misses`: {fmt.Sprintf(ready, false), "INSERT INTO lines VALUES (13, 1)", fmt.Sprintf(ready, true)},
	} {
		t.Run(want, func(t *testing.T) {
			f := withInvoices(t, "INSERT INTO invoices SELECT generate_series(10, 2000); INSERT INTO lines SELECT 100 + g, g FROM generate_series(10, 2000) g; ANALYZE lines")
			f.require(f.audited("invoices") == "", "a sound family failed its audit")
			for _, sql := range damage {
				f.admin(sql)
			}
			problem := f.audited("invoices")
			f.require(strings.Contains(problem, want), "the audit found %q", problem)
		})
	}
}
