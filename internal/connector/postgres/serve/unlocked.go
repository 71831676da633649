package serve

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tidemark/tidemark/internal/connector/postgres/catalog"
	"github.com/tidemark/tidemark/internal/connector/postgres/store"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// Each statement of a transaction that writes has its own snapshot, so it locks the rows that it reads. Where there is no row,
// only the gateway's ops are kept out, and a driver or a trigger may insert one. So the ops on such a key pass over any row but
// the transaction's own, and it commits only if all those keys are free of others' rows at one instant, after its last op.

// notOwn holds for a visible row t that another transaction wrote. Its xmin is widened to the nearest full id, since a subtransaction has its own.
const notOwn = `(SELECT pg_catalog.pg_xact_status((own + ((t.xmin::text::int8 - own + 2147483648) & 4294967295) - 2147483648)::text::xid8)
	FROM (SELECT pg_catalog.pg_current_xact_id()::text::int8) AS x (own)) IS DISTINCT FROM 'in progress'`

// ownRowSetting says whether the next op's key has a row of the transaction's own. The application may lack the right to read xmin.
const ownRowSetting = "tidemark.own_row"

// A look cannot see what a trigger has inserted and not yet committed. So every writer commits under a shared lock, and one that
// has to look takes it alone first, in a database that has anything which may give a key a row unasked.
var (
	commitBesideOthers = fmt.Sprintf("SELECT pg_catalog.pg_advisory_xact_lock_shared(%d, %d)", store.StripeLockClass, store.Stripes)
	commitAlone        = store.Query{SQL: fmt.Sprintf(`SELECT pg_catalog.pg_advisory_xact_lock(%d, %d)
		WHERE EXISTS (SELECT FROM pg_catalog.pg_trigger t JOIN pg_catalog.pg_proc p ON p.oid = tgfoid JOIN pg_catalog.pg_namespace n ON n.oid = pronamespace
		              WHERE NOT tgisinternal AND nspname !~ '^_tidemark'::text OR proname IN ('RI_FKey_cascade_upd', 'RI_FKey_setdefault_upd', 'RI_FKey_setdefault_del'))
		   OR EXISTS (SELECT FROM pg_catalog.pg_rewrite JOIN pg_catalog.pg_class c ON c.oid = ev_class WHERE relkind IN ('r', 'p'))`, store.StripeLockClass, store.Stripes)}
)

func (t *transaction) keyOf(op int) side.RowID { return side.IDOf(t.Txn[op].Table, t.Txn[op].Key) }

// share returns the statement that keeps an op's row as it is until the transaction ends, or notes that there is none.
// It is apart from the read, since it needs the right to update, which the application may lack.
func (t *transaction) share(op int) (store.Query, error) {
	q, err := ifFound(store.Query{}, t.relations[op], t.Txn[op].Key, func(found bool) error {
		if !found {
			t.unlocked[t.keyOf(op)] = op
		}
		return nil
	})
	q.SQL += " FOR SHARE"
	return q, err
}

// noteDelete has a first try's delete note its key if it finds no row, since it then locks none.
// Only a try with probes can tell a rival's row from one that a policy hides.
func (t *transaction) noteDelete(op int, q *store.Query) {
	q.IfNone = func() {
		if _, noted := t.unlocked[t.keyOf(op)]; !noted && !t.probes {
			t.unlocked[t.keyOf(op)], t.overtaken = op, errNoRowWritten
		}
	}
}

// passOverRivals returns what must precede an op on a key that could not be locked, and has q find only the transaction's own row.
func (t *transaction) passOverRivals(op int, q *store.Query) ([]store.Query, error) {
	if _, unlocked := t.unlocked[t.keyOf(op)]; !unlocked {
		return nil, nil
	} else if !t.Txn[:op].Writes() {
		q.Only = " AND false"
		return nil, nil
	}
	q.Only = " AND pg_catalog.current_setting('" + ownRowSetting + "')::bool"
	var ask store.Query
	own, err := rowAt(&ask, t.relations[op], t.Txn[op].Key, "NOT "+notOwn)
	ask.SQL = fmt.Sprintf("SELECT pg_catalog.set_config('%s', EXISTS (%s)::text, true)", ownRowSetting, own)
	return t.withOwnRights(ask), err
}

// rowAt binds a key, and returns the SQL that finds its row t if that meets a condition.
func rowAt(q *store.Query, r *catalog.Relation, key record.Key, condition string) (string, error) {
	values, err := q.BindKey(r, key)
	if err != nil {
		return "", err
	}
	return fmt.Sprintf("SELECT FROM %s AS t WHERE %s AND %s", r.SQL, store.KeyEquals(r, values), condition), nil
}

// withOwnRights has queries run with the rights that took the locks. What follows, such as a deferred trigger, has the application's again.
func (t *transaction) withOwnRights(queries ...store.Query) []store.Query {
	return slices.Concat([]store.Query{{SQL: "SET LOCAL role TO DEFAULT"}, {SQL: "SET LOCAL row_security TO off"}}, queries, t.actAs)
}

// lookAgain fails if another transaction has given a row to a key that this one could not lock. It follows the last op, when every other lock is held.
func (t *transaction) lookAgain(ctx context.Context, conn *pgxpool.Conn) error {
	for i, op := range t.Txn {
		if op.Kind == record.Put || op.Kind == record.Insert { // its row keeps rivals out
			delete(t.unlocked, t.keyOf(i))
		}
	}
	if len(t.unlocked) == 0 || len(t.Txn) == 1 && !t.probes {
		return nil
	}
	look, others := store.Query{IfAny: t.overtaken}, notOwn
	if t.onlookers != nil {
		others = "true"
	}
	var rivals []string
	for _, op := range t.unlocked {
		rival, err := rowAt(&look, t.relations[op], t.Txn[op].Key, others)
		if err != nil {
			return err
		}
		rivals = append(rivals, rival)
	}
	look.SQL = strings.Join(rivals, " UNION ALL ")
	if t.onlookers == nil {
		return store.Run(ctx, conn, t.withOwnRights(commitAlone, look)...)
	} else if err := store.Run(ctx, conn, t.withOwnRights(commitAlone)...); err != nil {
		return err
	}
	return t.onlookers.AcquireFunc(ctx, func(onlooker *pgxpool.Conn) error {
		// It could wait behind a change of schema that waits for this transaction.
		return store.Run(ctx, onlooker, store.Query{SQL: "SELECT pg_catalog.set_config('lock_timeout', '100ms', true)"}, look)
	})
}
