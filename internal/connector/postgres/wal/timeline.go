package wal

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tidemark/tidemark/internal/core/side"
)

// Timeline asks the server for its timeline. It uses a replication connection, because some services keep the SQL function to themselves.
func (s Slot) Timeline(ctx context.Context) (int64, error) {
	conn, err := connectSender(ctx, s.Pool)
	if err != nil {
		return 0, err
	}
	defer conn.Close(ctx)
	return timelineOf(ctx, conn)
}

func timelineOf(ctx context.Context, conn *pgconn.PgConn) (int64, error) {
	system, err := pglogrepl.IdentifySystem(ctx, conn)
	return int64(system.Timeline), err
}

// followPromotion fails with ErrHistoryLost if the server has been promoted
// since the log was last opened, at a place short of what had been read. A slot
// can survive that, and the new server uses the same positions for other commits.
func (s Source) followPromotion(ctx context.Context, conn *pgconn.PgConn, request side.LogRequest) error {
	was, err := s.State.Timeline(ctx)
	if err != nil {
		return err
	}
	now, err := timelineOf(ctx, conn)
	switch {
	case err != nil || was == now:
		return err
	case was == 0: // the state is of the first format
		return s.State.AcceptTimeline(ctx, now)
	}
	end, err := leftAt(ctx, conn, was, now)
	if err != nil {
		return err
	}
	read := request.After
	if request.Farthest != nil {
		farthest, err := request.Farthest(ctx)
		if err != nil {
			return err
		}
		read = side.Later(read, farthest)
	}
	if Before(end).Before(read) {
		return fmt.Errorf("the server was promoted at %v, and the log had been read to %v: %w", Before(end), read, side.ErrHistoryLost)
	}
	// The bookmark's last moves need not have reached the standby.
	if _, err := s.State.MoveBookmark(ctx, 0, read.Commit); err != nil {
		return err
	}
	return s.State.AcceptTimeline(ctx, now)
}

// Left returns where the server's log left a timeline, or 0 if it is still on that one or does not descend from it.
func (s Slot) Left(ctx context.Context, timeline int64) (pglogrepl.LSN, error) {
	conn, err := connectSender(ctx, s.Pool)
	if err != nil {
		return 0, err
	}
	defer conn.Close(ctx)
	now, err := timelineOf(ctx, conn)
	if err != nil || now <= timeline {
		return 0, err
	}
	end, err := leftAt(ctx, conn, timeline, now)
	if errors.Is(err, side.ErrHistoryLost) {
		return 0, nil
	}
	return end, err
}

func leftAt(ctx context.Context, conn *pgconn.PgConn, was, now int64) (pglogrepl.LSN, error) {
	results, err := conn.Exec(ctx, fmt.Sprint("TIMELINE_HISTORY ", now)).ReadAll()
	if err != nil {
		return 0, err
	}
	return endOfTimeline(string(results[0].Rows[0][1]), was)
}

// endOfTimeline reads a history file, each of whose lines starts with a timeline and the place where it was left.
func endOfTimeline(history string, timeline int64) (pglogrepl.LSN, error) {
	for line := range strings.Lines(history) {
		if fields := strings.Fields(line); len(fields) > 1 && fields[0] == strconv.FormatInt(timeline, 10) {
			return pglogrepl.ParseLSN(fields[1])
		}
	}
	return 0, errors.Join(errors.New("the server does not descend from the one that was read"), side.ErrHistoryLost)
}
