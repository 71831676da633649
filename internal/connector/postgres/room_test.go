package postgres_test

import (
	"testing"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// The second statement keeps sending and outlives a request to cancel it, as one does that has only just begun.
// It takes less time than the driver would go on reading, and leaves a mark if it gets to its end.
func TestCallThatRunsOutOfRoomHangsUpOnTheServer(t *testing.T) {
	f := parallel(t, acct+`CREATE SEQUENCE went_on;
		CREATE FUNCTION chatter() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN
			FOR i IN 1..100 LOOP
				BEGIN RAISE NOTICE 'more'; PERFORM pg_sleep(0.1); EXCEPTION WHEN query_canceled THEN END;
			END LOOP;
			PERFORM nextval('went_on'); RETURN NEW; END$$;
		CREATE TRIGGER chatter BEFORE UPDATE ON acct FOR EACH ROW WHEN (OLD.id = 2) EXECUTE FUNCTION chatter()`)
	var txn side.Txn
	for id := range 5 {
		put := f.put("acct", id+1, 1, "too much")
		txn = append(txn, record.Op{Kind: record.Put, Table: put.Table, Key: put.Key, Row: put.Row})
	}
	f.fails(f.side.Execute(side.WithRoom(f.ctx, 1), 0, []side.Txn{txn})[0].Err, side.ErrNoRoom)
	f.exec("BEGIN; LOCK acct; COMMIT")
	f.want("SELECT is_called FROM went_on", "false")
	f.want("SELECT sum(bal) FROM acct", "0")
}
