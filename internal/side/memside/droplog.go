package memside

import "context"

func (c *conn) DropLog(ctx context.Context, stream int) error {
	return tell(ctx, c, Call{Method: "DropLog", Shard: stream}, func() error {
		sh, err := c.prepared(stream)
		if err == nil {
			sh.trimmed = sh.head()
		}
		return err
	})
}
