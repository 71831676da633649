package wal

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/jackc/pglogrepl"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/connector/postgres/standby"
	"github.com/tidemark/tidemark/internal/connector/postgres/state"
	"github.com/tidemark/tidemark/internal/core/side"
)

// A Log always opens on the primary. Once it has caught up it moves to a tap, if there is a standby, and from
// then on only skips the primary's slot ahead. Any trouble ends the Log, and the Reader opens the next on the primary again.
const (
	caughtUpBytes = 16 << 20
	offloadGap    = time.Second
	// The rest after a failure to open a tap doubles from offloadGap up to longestTapRest.
	longestTapRest = time.Minute

	// A standby is given up when it lacks what the primary had flushed lagLooks looks ago, or has trailed
	// by a look for trailingLooks in a row: a switch would wait for it, or never be ready.
	lookGap       = 250 * time.Millisecond
	lagLooks      = 4
	trailingLooks = 20
	// But the primary must first read the log from its slot's restart point, about bytesPerLook in a look.
	// So a standby gets that much longer, up to mostSpareLooks.
	bytesPerLook   = 32 << 20
	mostSpareLooks = 24
	// Each skip reads from there too. The server gives a slot a new restart point about every 15 s.
	leastSkipGap, mostSkipGap = 8 * time.Second, time.Minute
)

var (
	// errLeftTap ends a Log for a reason that the primary need not share.
	errLeftTap = errors.New("the log is no longer decoded on a standby")
	errBacklog = fmt.Errorf("%w: one stream cannot catch up, so the primary will read the backlog in windows", errLeftTap)

	errOtherPrimary = errors.New("the primary has changed, or has lost the replication slot")
)

// offload makes a tap for the reader to move to, and watches over it until the Log ends.
func (l *Log) offload(ctx context.Context) {
	t := l.awaitTap(ctx)
	if t == nil {
		return
	}
	defer t.close(ctx)
	l.offered.Store(t)
	l.running.Go(func() { l.skipBehind(ctx, t) })
	var lag lagGauge
	for retry.Sleep(ctx, lookGap) == nil {
		replayed, err := t.replayed(ctx)
		if err == nil {
			err = lag.judgeFor(pglogrepl.LSN(l.received.Load()), replayed)
		}
		l.endIf(l.blame(ctx, t, err))
		flushed, keptBytes, err := l.source.Slot.flushedSince(ctx, l.primaryStarted)
		if lag.note(flushed, keptBytes); err == nil && flushed < replayed {
			err = errors.New("the primary's log is shorter than its standby's")
		}
		l.endIf(err)
	}
}

// skipBehind skips the primary's slot ahead, once for each move of the tap's hold on the catalogs. After a second skip it
// could hold less than the tap, which a vacuum would then end. See journal/the-reader-left-the-standby.md.
func (l *Log) skipBehind(ctx context.Context, t *tap) {
	hold, skipped := "", time.Now()
	for retry.Sleep(ctx, offloadGap) == nil {
		if l.tapped.Load() == nil || time.Since(skipped) < leastSkipGap {
			continue
		}
		confirmed, held, err := t.holds(ctx)
		if l.endIf(l.blame(ctx, t, err)); err == nil && (held != hold || time.Since(skipped) > mostSkipGap) {
			l.endIf(l.source.Slot.skipTo(ctx, min(confirmed, pglogrepl.LSN(l.released.Load()))))
			hold, skipped = held, time.Now()
		}
	}
}

// lagGauge has where the primary's log ended at the last few looks, the latest first.
type lagGauge struct {
	flushed         [lagLooks + mostSpareLooks]pglogrepl.LSN
	trailing, spare int
}

func (g *lagGauge) note(flushed pglogrepl.LSN, keptBytes int64) {
	copy(g.flushed[1:], g.flushed[:])
	g.flushed[0], g.spare = flushed, int(min(max(keptBytes/bytesPerLook, 0), mostSpareLooks))
}

// judgeFor spares a standby that is well ahead of its reader. The primary would give the log no sooner, and would pay for it.
func (g *lagGauge) judgeFor(received, replayed pglogrepl.LSN) error {
	if received+caughtUpBytes < replayed {
		g.trailing = 0
		return nil
	}
	return g.judge(replayed)
}

func (g *lagGauge) judge(replayed pglogrepl.LSN) error {
	if g.trailing++; replayed >= g.flushed[0] {
		g.trailing = 0
	}
	if replayed < g.flushed[lagLooks-1+g.spare] || g.trailing >= trailingLooks+g.spare {
		return errors.New("it lags too far for a switch")
	}
	return nil
}

func (l *Log) awaitTap(ctx context.Context) *tap {
	afterFailure := offloadGap
	for rest := time.Duration(0); retry.Sleep(ctx, rest) == nil; {
		rest = offloadGap
		server := l.source.Standbys.Decoder(ctx)
		if server == nil {
			continue
		}
		end, _, err := l.source.Slot.horizon(ctx)
		if err != nil || end > pglogrepl.LSN(l.received.Load())+caughtUpBytes || !keepsUp(ctx, server, end) {
			continue
		}
		t, err := l.source.openTap(ctx, server)
		if err == nil {
			return t
		} else if rest, afterFailure = afterFailure, min(2*afterFailure, longestTapRest); ctx.Err() == nil {
			slog.InfoContext(ctx, "decoding the log on the primary", "standby", server.Address, "why", err)
		}
	}
	return nil
}

// keepsUp reports whether a standby has reached a place a look later.
func keepsUp(ctx context.Context, server *standby.Server, place pglogrepl.LSN) (reached bool) {
	return retry.Sleep(ctx, lookGap) == nil &&
		server.Pool.QueryRow(ctx, "SELECT pg_last_wal_replay_lsn() - '0/0' >= $1::int8::numeric", int64(place)).Scan(&reached) == nil && reached
}

func (l *Log) endIf(err error) {
	if err != nil {
		l.stop(err)
	}
}

// blame keeps the next Log off a standby that has failed. Its error is never the migration's: if the log itself is at fault, the primary will say so.
func (l *Log) blame(ctx context.Context, t *tap, err error) error {
	if err == nil || errors.Is(err, errBacklog) {
		return err
	}
	l.source.Standbys.DecoderFailed(ctx, t.server, err)
	return fmt.Errorf("%w: the standby %s: %s", errLeftTap, t.server.Address, err.Error())
}

// followTap reads from a tap for good.
func (l *Log) followTap(ctx context.Context, d *decoder, t *tap, flush func() error) error {
	if err := flush(); err != nil {
		return err
	}
	d.resume()
	opened, err := replicate(ctx, t.conn, t.slot, d.request.After)
	if err == nil {
		slog.InfoContext(ctx, "decoding the log on a standby", "standby", t.server.Address)
		l.tapped.Store(t)
		s := l.attach(ctx, opened)
		defer s.detach()
		_, err = l.follow(ctx, d, opened, flush)
	}
	return l.blame(ctx, t, err)
}

// confirm holds back a batch that is not from the slot itself until it is known to be the primary's, and to have reached every standby that is waited for.
func (l *Log) confirm(ctx context.Context, through side.Position) error {
	if l.passing == passesSome {
		return l.awaitStandbys(ctx, through)
	}
	t := l.tapped.Load()
	if t == nil {
		return nil
	} else if l.alive.Err() != nil { // the witness has gone
		return context.Cause(l.alive)
	}
	if err := t.vouch(ctx); err != nil || !l.failsOver {
		return l.blame(ctx, t, err)
	}
	return l.awaitStandbys(ctx, through)
}

func (l *Log) awaitStandbys(ctx context.Context, through side.Position) error {
	return state.Poll(ctx, visibilityPollGap, func() (_ bool, err error) {
		if l.alive.Err() != nil {
			return false, context.Cause(l.alive)
		} else if l.safe > pglogrepl.LSN(through.Commit) {
			return true, nil
		}
		if l.passing == passesSome {
			l.safe, err = l.source.Slot.reachedByPresent(ctx)
		} else {
			l.safe, _, err = l.source.Slot.horizon(ctx)
		}
		return l.safe > pglogrepl.LSN(through.Commit), err
	})
}

// flushedSince returns how far the primary has flushed its log, and how much of it the slot keeps. It fails if that is not the server which started then, or no longer keeps the log.
func (s Slot) flushedSince(ctx context.Context, started time.Time) (flushed pglogrepl.LSN, keptBytes int64, err error) {
	var same bool
	err = s.Pool.QueryRow(ctx, `
		SELECT pg_current_wal_flush_lsn()::text,
		       coalesce((SELECT pg_current_wal_flush_lsn() - restart_lsn FROM pg_replication_slots WHERE slot_name = $1), 0)::int8,
		       pg_postmaster_start_time() = $2 AND EXISTS (SELECT FROM pg_replication_slots WHERE slot_name = $1 AND wal_status <> 'lost')`,
		s.Name, started).Scan(&flushed, &keptBytes, &same)
	if err == nil && !same {
		err = errOtherPrimary
	}
	return flushed, keptBytes, err
}
