package postgres_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/core/side"
)

func TestSequenceBehindAFunctionOrATriggerMovesPastReplayedValues(t *testing.T) {
	t.Parallel()
	trigger := func(body string) string {
		return `CREATE FUNCTION #_fill() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN ` + body + ` RETURN NEW; END$$;
			CREATE TRIGGER fill BEFORE INSERT ON # FOR EACH ROW EXECUTE FUNCTION #_fill();`
	}
	function := func(body, use string) string {
		return "CREATE FUNCTION #_draw() RETURNS int8 " + body + "; ALTER TABLE # ALTER v SET DEFAULT " + use + ";"
	}
	cases := []struct{ filler, next string }{
		{function("LANGUAGE sql RETURN nextval('#_seq')", "#_draw()"), "41"},
		{function("LANGUAGE sql AS $$ select NEXTVAL('public.#_seq') $$", "#_draw() * 10"), "50"},
		{function("LANGUAGE plpgsql AS $$\nBEGIN\n RETURN nextval('#_seq'::regclass);\nEND;\n$$", "#_draw()"), "41"},
		{function("LANGUAGE sql BEGIN ATOMIC SELECT nextval('#_seq'); END", "#_draw()"), "41"},
		{trigger("NEW.v := nextval('#_seq');"), "41"},
		{trigger(`IF new.v IS NULL THEN SELECT nextval('#_SEQ') INTO new."v"; END IF;`), "41"},
		{trigger("new.V = coalesce(new.v, nextval('#_seq'));"), "41"},
		// The column does not hold these sequences' numbers.
		{trigger("NEW.v := nextval('#_seq') * 100;"), "100"},
		{function("LANGUAGE sql RETURN nextval('#_seq') * 100", "#_draw()"), "100"},
		{trigger("NEW.v := nextval('#_seq'); NEW.v := NEW.v * 100;"), "100"},
		// Nor need it hold only theirs.
		{"CREATE SEQUENCE #_other;" + trigger("IF NEW.id = 1 THEN NEW.v := nextval('#_other'); ELSE NEW.v := nextval('#_seq'); END IF;"), "1"},
		{trigger("IF NEW.id = 2 THEN NEW.v := nextval('#_seq'); END IF;"), "1"},
		{trigger("IF NEW.kind IS NULL THEN NEW.v := nextval('#_seq'); END IF;"), "1"},
		{strings.Replace(trigger("NEW.v := nextval('#_seq');"), "EXECUTE", "WHEN (NEW.id = 2) EXECUTE", 1), "1"},
	}
	var schema strings.Builder
	for i, c := range cases {
		schema.WriteString(strings.ReplaceAll("CREATE SEQUENCE #_seq; CREATE TABLE # (id int PRIMARY KEY, v int8, kind int);"+c.filler, "#", fmt.Sprint("t", i)))
	}
	f := prepared(t, sharedDatabase(t), schema.String())
	f.cutOver()
	for i := range cases {
		f.ok(f.apply(f.put(fmt.Sprint("t", i), 1, 40, nil)))
	}
	f.move(side.Sealed, side.Live)
	for i, c := range cases {
		f.exec(fmt.Sprintf("INSERT INTO t%d VALUES (2)", i))
		f.want(fmt.Sprintf("SELECT v FROM t%d WHERE id = 2", i), c.next)
	}
}

func TestSequenceOfAReplacedFunctionMovesPastLaterValues(t *testing.T) {
	const draw = "CREATE OR REPLACE FUNCTION draw() RETURNS int8 LANGUAGE sql AS $$SELECT nextval('%s')$$;"
	const fill = "CREATE OR REPLACE FUNCTION fill() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN NEW.v := nextval('%s'); RETURN NEW; END$$;"
	f := parallel(t, fmt.Sprintf("CREATE SEQUENCE was; CREATE SEQUENCE new_a; CREATE SEQUENCE new_b;"+draw+fill, "was", "was")+`
		CREATE TABLE a (id int PRIMARY KEY, v int8 DEFAULT draw()); CREATE TABLE b (id int PRIMARY KEY, v int8);
		CREATE TRIGGER fill BEFORE INSERT ON b FOR EACH ROW EXECUTE FUNCTION fill()`)
	f.cutOver()
	for table, function := range map[string]string{"a": draw, "b": fill} {
		f.ok(f.apply(f.put(table, 1, 5)))
		f.exec(fmt.Sprintf(function, "new_"+table))
		f.ok(f.apply(f.put(table, 2, 40)))
	}
	f.move(side.Sealed, side.Live)
	f.want("SELECT (nextval('new_a'), nextval('new_b'))", "(41,41)")
}

func TestSequenceOfAStrangerBehindAFunctionHoldsUpNoReplay(t *testing.T) {
	f := parallel(t, "CREATE TABLE t (id int8 PRIMARY KEY)")
	f.admin(`CREATE SEQUENCE s; CREATE FUNCTION draw() RETURNS int8 LANGUAGE sql SECURITY DEFINER RETURN nextval('s');
		ALTER TABLE t ALTER id SET DEFAULT draw()`)
	f.cutOver()
	f.ok(f.apply(f.put("t", 40)))
	f.move(side.Sealed, side.Live)
}

// wantRisks compares the names of the side's risks. A takeover's ends with an asterisk.
func (f *fixture) wantRisks(want ...string) {
	f.Helper()
	risks, err := f.side.Risks(f.ctx)
	f.ok(err)
	var names []string
	for _, risk := range risks {
		if names = append(names, risk.Lost); risk.Takeover != "" {
			names[len(names)-1] += "*"
		}
	}
	slices.Sort(names)
	f.require(slices.Equal(names, want), "the risks are %q, want %q: %+v", names, want, risks)
}

func TestEverySequenceThatARollbackCannotMoveIsARisk(t *testing.T) {
	trigger := func(table, body string) string {
		return strings.ReplaceAll(`CREATE FUNCTION #_fill() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN `+body+` RETURN NEW; END$$;
			CREATE TRIGGER fill BEFORE INSERT ON # FOR EACH ROW EXECUTE FUNCTION #_fill();`, "#", table)
	}
	f := parallel(t, `CREATE TABLE a (id serial PRIMARY KEY, n int GENERATED ALWAYS AS IDENTITY, v int8, ref text);
		CREATE TABLE b (LIKE a); ALTER TABLE b ADD PRIMARY KEY (id); CREATE TABLE c (LIKE b INCLUDING ALL); CREATE TABLE d (LIKE b INCLUDING ALL);
		CREATE TABLE p (LIKE b INCLUDING ALL) PARTITION BY HASH (id); CREATE TABLE p0 PARTITION OF p FOR VALUES WITH (MODULUS 1, REMAINDER 0);
		CREATE SEQUENCE plain; CREATE SEQUENCE owned OWNED BY b.v; CREATE SEQUENCE refs; ALTER TABLE a ALTER ref SET DEFAULT 'R' || nextval('refs');
		CREATE SEQUENCE tickets; CREATE DOMAIN ticket AS int8 DEFAULT nextval('tickets'); CREATE TABLE e (id ticket PRIMARY KEY);`+
		trigger("a", "NEW.v := nextval('plain');")+trigger("b", "IF NEW.id > 0 THEN NEW.v := nextval('owned'); END IF;"))
	f.exec(`CREATE SEQUENCE others; CREATE SEQUENCE behind; CREATE TABLE outside (id serial, n int DEFAULT nextval('others'));` +
		trigger("outside", "NEW.n := nextval('behind') * 2;"))
	f.wantRisks()

	f.exec(`CREATE SEQUENCE free; CREATE SCHEMA "x.y"; CREATE SEQUENCE "x.y".free; CREATE SEQUENCE hashed; CREATE SEQUENCE nested; CREATE SEQUENCE parts;
		CREATE SEQUENCE worded OWNED BY c.ref; ALTER TABLE b ALTER ref SET DEFAULT md5(nextval('hashed')::text); ALTER TABLE p0 ALTER v SET DEFAULT nextval('parts');
		CREATE FUNCTION deep() RETURNS int8 LANGUAGE plpgsql AS $$BEGIN RETURN nextval('nested'); END$$;
		CREATE FUNCTION shallow() RETURNS int8 LANGUAGE plpgsql AS $$BEGIN RETURN deep(); END$$; ALTER TABLE c ALTER v SET DEFAULT shallow();` +
		trigger("c", "NEW.ref := 'C' || nextval('worded');") + trigger("d", "NEW.v := nextval('outside_id_seq') + 1;") +
		trigger("p0", "NEW.n := nextval(TG_TABLE_NAME || '_seq');"))
	f.wantRisks(`"x.y".free*`, "b.ref", "c.fill.nextval*", "d.fill.nextval*", "free*", "nested*", "p.fill.nextval*", "parts*", "worded*")
}
