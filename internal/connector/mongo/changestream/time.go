package changestream

import (
	"fmt"
	"strconv"

	"go.mongodb.org/mongo-driver/v2/bson"
)

// CommitOf returns a cluster time as a side.Position's Commit: seconds, then the counter.
func CommitOf(t, i uint32) uint64 { return uint64(t)<<32 | uint64(i) }

// TimestampOf undoes CommitOf.
func TimestampOf(commit uint64) bson.Timestamp {
	return bson.Timestamp{T: uint32(commit >> 32), I: uint32(commit)}
}

// tokenCommit reads a resume token's cluster time: hex digits after the type byte 0x82.
func tokenCommit(token bson.Raw) (uint64, error) {
	data, _ := token.Lookup("_data").StringValueOK()
	if len(data) < 18 || data[:2] != "82" {
		return 0, fmt.Errorf("the resume token %.18q has an unknown format", data)
	}
	return strconv.ParseUint(data[2:18], 16, 64)
}
