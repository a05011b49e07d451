package main

import "testing"

func TestEmptyScopeDoesNotSelectTheFleet(t *testing.T) {
	startQueryServer(t)
	for _, flag := range []string{"--region", "--edge", "--direction"} {
		expectOutput(t, "top "+flag+"=", 1, flag, "empty")
	}
}

func TestEndAfterTheYear9999IsAFutureTime(t *testing.T) {
	startQueryServer(t)
	expectOutput(t, "top --start 20s --end 9999-12-31T23:59:59-23:59 -o json", 0, `"results"`)
}

func TestSecondValueOfAFlagIsKeptOrRefused(t *testing.T) {
	startQueryServer(t)
	expectOutput(t, "edge --interface eth0 --interface=eth1", 1, `--interface is given twice, as "eth0" and "eth1"`)
	expectOutput(t, "top --region fra --region ams", 1, "--region is given twice")
	expectOutput(t, "top -d customer --dimension dst_port", 1, "--dimension is given twice")
	expectOutput(t, "analyze capture.pcap --protocol tcp --protocol udp", 1, "--protocol is given twice")
	expectOutput(t, "analyze absent.pcap --balancers 10.0.0.0/8 --balancers 192.0.2.0/24 --key a --key b", 1, "absent.pcap")
	expectOutput(t, "count -d dst_port --key 443 --key 53 --expand edges --expand regions -o json -o json", 0, `"443"`, `"53"`, `"regions"`, `"covered"`)
	expectOutput(t, "__complete top --region fra --dimension cust", 0, "customer")
}
