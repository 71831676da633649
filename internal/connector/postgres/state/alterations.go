package state

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/core/side"
)

// alterationsQuery lists the transactions of others that have altered a table of a side that stands by, and whose lock keeps replay out of it.
const alterationsQuery = `
	WITH held AS MATERIALIZED (
		SELECT l.virtualtransaction, pid, relation, usesysid, usename
		FROM pg_locks l LEFT JOIN pg_stat_activity a USING (pid)
		WHERE granted AND mode IN ('ShareLock', 'ShareRowExclusiveLock', 'ExclusiveLock', 'AccessExclusiveLock')
		  AND relation IS NOT NULL AND database = (SELECT oid FROM pg_database WHERE datname = current_database())
		  AND (a.pid IS NULL OR usesysid IS NOT NULL) AND (usename, application_name) IS DISTINCT FROM (session_user, current_setting('application_name')))
	SELECT DISTINCT virtualtransaction, coalesce(pid, 0), coalesce(usename, ''),
	       EXISTS (SELECT FROM pg_roles WHERE oid = usesysid AND NOT rolsuper AND _tidemark.may_end(oid))
	FROM held JOIN _tidemark.alterers(ARRAY(SELECT relation FROM held WHERE relation IN (SELECT member FROM _tidemark.members))) USING (virtualtransaction)
	WHERE (SELECT step FROM _tidemark.current($1)) = $2`

// EndAlterations is side.TableFencer's. A seal would end them too, but comes after the drain that they hold up.
func (s State) EndAlterations(ctx context.Context) error {
	var left []trespasser
	began := time.Now()
	return retry.Fixed(grace).Until(ctx, func() (bool, error) {
		rows, _ := s.Pool.Query(ctx, alterationsQuery, s.Migration, int(side.Standby))
		now, err := pgx.CollectRows(rows, pgx.RowToStructByPos[trespasser])
		if err != nil || left == nil {
			left = now
			return len(now) == 0 || err != nil, Translate(err)
		}
		left = slices.DeleteFunc(now, func(t trespasser) bool { return !slices.Contains(left, t) })
		for _, t := range left {
			if t.Endable {
				err = s.exec(ctx, "SELECT pg_terminate_backend(pid) FROM pg_locks WHERE locktype = 'virtualxid' AND granted AND virtualtransaction = $1", t.Transaction)
			} else if time.Since(began) > unendablePatience {
				err = t.alteration()
			}
			if err != nil {
				return true, err
			}
		}
		return len(left) == 0, nil
	})
}

func (t trespasser) alteration() error {
	if t.PID == 0 {
		return fmt.Errorf("%w: commit or roll back its prepared transaction (see pg_prepared_xacts)", side.ErrBeingAltered)
	}
	return fmt.Errorf("%w: let session %d of the user %q finish, or end it", side.ErrBeingAltered, t.PID, t.Login)
}
