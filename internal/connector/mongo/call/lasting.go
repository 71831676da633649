package call

import (
	"errors"

	"github.com/tidemark/tidemark/internal/core/side"
)

const remakeCollection = "see that each migrated collection is a plain one, neither a view nor capped nor a time series"

// lasting has the refusals that come back until someone acts. MongoDB has far more
// codes that pass, and adds to them, so any other is tried again. A failed login is
// one of those: a mongos also gives it while the config servers elect a primary.
var lasting = map[int]side.MigrationError{
	13:    {Cause: "MongoDB refuses Tidemark's user", WayOn: "grant it what `tidemark check` prints"},
	100:   {Cause: "MongoDB has too few members that hold data to make a majority", WayOn: "replace its arbiters with such members"},
	148:   {Cause: "a shard has an arbiter, so MongoDB refuses transactions that span the shards", WayOn: "replace it with a member that holds data"},
	166:   {Cause: "a migrated collection has become a view", WayOn: remakeCollection},
	263:   {Cause: "MongoDB allows no transaction on a migrated collection", WayOn: remakeCollection},
	371:   {Cause: "MongoDB blocks all users' writes", WayOn: "lift that with setUserWriteBlockMode"},
	14031: {Cause: "MongoDB is out of disk space", WayOn: "give it more"},
}

// coded is an error of the server's, or of one write of a command.
type coded interface {
	error
	HasErrorCode(int) bool
}

// Lasting makes a *side.MigrationError of a refusal that will not pass, and returns
// any other error as it is, with its cause if that is known. It also keeps Unauthorized from quoting a command's rows.
func Lasting(err error) error {
	failure, ok := errors.AsType[coded](err)
	if !ok || side.Classify(err) != side.Passing {
		return err
	}
	for code, class := range lasting {
		if failure.HasErrorCode(code) {
			class.Err = err
			return &class
		}
	}
	return blameStaleConfig(err)
}
