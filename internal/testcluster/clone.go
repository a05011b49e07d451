package testcluster

import (
	"fmt"
	"time"
)

// NewClone returns a host that is not started, and that has the credential, the routes and the traffic of h, and an empty disk.
func (h *Host) NewClone() *Host {
	clone := &Host{Index: h.Index, Name: h.Name, Config: h.Config, CountsEgress: h.CountsEgress, ListFlows: h.ListFlows, cluster: h.cluster}
	clone.Config.DataDirectory = fmt.Sprint(h.Config.DataDirectory, "-clone-", time.Now().UnixNano())
	clone.Config.OnRecount = nil
	return clone
}
