package realdb

import (
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"
)

func TestWayBackFiresNoTriggerThatIsEnabledAfterTheCutover(t *testing.T) {
	m := migrate(t, setup{schema: `CREATE TABLE posting (id uuid PRIMARY KEY); CREATE TABLE xfer (id int PRIMARY KEY) PARTITION BY RANGE (id); CREATE TABLE xfers PARTITION OF xfer DEFAULT;
		CREATE FUNCTION post() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN INSERT INTO public.posting VALUES (gen_random_uuid()); RETURN NEW; END$$;
		CREATE TRIGGER post AFTER INSERT ON xfer FOR EACH ROW EXECUTE FUNCTION post()`})
	m.cutover()
	m.insert("xfer", bson.M{"_id": 1})
	m.awaitTrue("count(*) = 1 FROM xfer")
	m.asAdmin("ALTER TABLE xfers ENABLE ALWAYS TRIGGER post")
	m.insert("xfer", bson.M{"_id": 2})
	m.awaitBlocker("would run for replay's writes")
	m.asAdmin("ALTER TABLE xfers ENABLE TRIGGER post")
	m.cli.Must("resume")
	m.rollback()
	m.wantRows("SELECT (SELECT count(*) FROM xfer) AS transfers, count(*) FROM posting", "(2,0)")
}
