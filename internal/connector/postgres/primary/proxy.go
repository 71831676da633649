package primary

import (
	"context"
	"fmt"
	"net"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/zeebo/xxh3"

	"github.com/tidemark/tidemark/internal/connector/postgres/state"
)

// A proxy can move its address to a promoted standby, and leave open connections on the old primary. Only a new connection shows that.

// redialWait is how long requests wait for a new connection before they go on with those that are open.
const redialWait = 2 * time.Second

// placeQuery counts no session of Tidemark's as a standby.
const placeQuery = `
	SET LOCAL search_path = pg_catalog;
	SELECT host(inet_server_addr()), inet_server_port(), current_setting('archive_mode') <> 'off'
		OR EXISTS (SELECT FROM pg_replication_slots WHERE slot_type = 'physical')
		OR EXISTS (SELECT FROM pg_stat_replication r JOIN pg_stat_activity USING (pid) WHERE datid IS NULL AND r.application_name <> 'tidemark')`

// place is what a primary says of its surroundings.
type place struct {
	// relayed says that its own address is not the one that was dialled, and copied that it shows signs of a standby.
	relayed, copied bool
}

func locate(ctx context.Context, conn *pgconn.PgConn) place {
	results, err := conn.Exec(ctx, placeQuery).ReadAll()
	if err != nil {
		return place{relayed: true, copied: true}
	}
	row, dialled := results[1].Rows[0], conn.Conn().RemoteAddr()
	direct := net.JoinHostPort(string(row[0]), string(row[1])) == dialled.String() || row[0] == nil && dialled.Network() == "unix"
	return place{relayed: !direct, copied: string(row[2]) == "t"}
}

// hasHadStandby notes a sign of a standby, and reports whether any process has seen one. A promotion can erase them all.
func (f *Finder) hasHadStandby(seen sighting, has bool) bool {
	var sign uint64
	if has {
		sign = 1
	}
	sign, _ = f.reigns.Raise(int(xxh3.HashString(fmt.Sprint(f.name, seen.system, " copied"))>>1), sign)
	return sign > 0
}

// redial connects anew to an address that may have moved, and reports whether that is still to be waited for.
func (f *Finder) redial(s *server, began time.Time) (awaited bool) {
	if s.fixed || !s.latest.Before(began) || state.Code(s.err) != "" && time.Since(s.latest) < watchGap {
		return false
	}
	if s.ringable() {
		f.ring(s, time.Now())
	} else {
		f.look(s, time.Now())
		f.tryBell(s)
	}
	return !s.silent && state.Code(s.err) != tooManyConnections && time.Since(began) < redialWait
}
