package call

import (
	"errors"

	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/x/mongo/driver"
)

// codesGaveUp are a router's when it has lost a shard, or has stopped waiting for one.
var codesGaveUp = []int{6, 50, 89, 202, 262, 9001}

// MayYetCome reports whether a command that was sent at most once, and has failed so, may still be carried out.
func MayYetCome(err error) bool {
	type poolError interface {
		error
		driver.RetryablePoolError
	}
	if _, unsent := errors.AsType[poolError](err); unsent || err == nil {
		return false
	}
	reply, answered := errors.AsType[mongo.ServerError](err)
	if own, ok := reply.(mongo.CommandError); ok && own.Code == 0 { // The driver's own have no code.
		return true
	}
	return !answered || mongo.IsNetworkError(err) || HasCode(err, codesGaveUp...)
}
