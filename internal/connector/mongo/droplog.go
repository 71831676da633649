package mongo

import "context"

// DropLog does nothing: the oplog's size decides what is kept.
func (s *Side) DropLog(context.Context, int) error { return nil }
