package realdb

import "testing"

// A dump closes the gaps that dropped columns have left in a table's numbers.
func TestColumnsKeepTheirGrantsThroughADump(t *testing.T) {
	m := prepare(t, setup{schema: `
		CREATE TABLE person (id int PRIMARY KEY, old int, name text, ssn text, gone int, city text);
		ALTER TABLE person DROP old`})
	m.asAdmin("CREATE USER report; GRANT SELECT (name) ON person TO report; CREATE USER post; GRANT SELECT (gone, city) ON person TO post")
	m.start()
	m.cutover()
	m.sql("ALTER TABLE person RENAME name TO called; ALTER TABLE person DROP gone")
	m.awaitSchema()
	m.awaitTrue("count(*) = 0 FROM _tidemark.grants g WHERE to_jsonb(g) ->> 'seen_name' IN ('name', 'gone')")
	m.dumpSource()()
	m.awaitBlocker("recopy")
	m.cli.Must("recopy", "--reuse-fields")
	m.rollback()
	m.wantRows(`
		SELECT who, attname FROM pg_attribute, unnest('{post,report}'::text[]) AS who
		WHERE attrelid = 'person'::regclass AND attnum > 0 AND has_column_privilege(who, attrelid, attnum, 'SELECT') ORDER BY 1`,
		"(post,city) (report,called)")
}
