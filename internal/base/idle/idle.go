// Package idle puts this process last in line for the cores and the disk: for good, or while it does bulk work.
package idle

// lowest is the greatest nice value.
const lowest = 19
