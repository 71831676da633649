package side

// OrphanInTheWay is the one Reason of a Rejection that needs nothing of the operator. The row is stored once it has passed.
const OrphanInTheWay = "a chunk's move has left an old copy of the document on the shard that it now belongs to, " +
	"and it can be written once MongoDB has deleted that, after orphanCleanupDelaySecs"
