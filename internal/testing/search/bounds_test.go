package search

import "testing"

// Each schedule exceeded a bound when the search found it. journal/search-bounds.md lists those that still do.
func TestWorstSchedulesStayWithinTheBounds(t *testing.T) {
	for name, text := range map[string]string{
		"announcements by censoring leaders": `{"seed":814677,"size":13,"first_liar":1,"liar_count":4,"rejoiner_offset":5,"rejoiner_count":1,"checkpoint_blocks":32,"state_chunk_count":8,"link_delay_ms":10,"phases":[{"duration_ms":2665,"event":"restart","request_count":25,"own_change_interval_ms":110}],"rules":[{"first_phase":0,"last_phase":0,"action":"ignore","kinds":"class:batch"}]}`,
		"announcements during a transfer":    `{"seed":630030,"size":7,"first_liar":5,"liar_count":2,"rejoiner_offset":1,"rejoiner_count":1,"checkpoint_blocks":4096,"state_chunk_count":256,"link_delay_ms":10,"relays":true,"phases":[{"duration_ms":3009,"outage":"isolated","request_count":10,"payment_count":10,"no_op_rate":619},{"duration_ms":2158,"request_count":10,"payment_count":100,"no_op_rate":69,"own_change_interval_ms":3}],"rules":[{"first_phase":1,"last_phase":1,"action":"withhold-epochs"}],"links":[{"first_phase":0,"last_phase":1,"replicas":"rejoiners","extra_delay_ms":35}]}`,
		"no-ops of censoring leaders":        `{"seed":3183,"size":13,"first_liar":1,"liar_count":4,"rejoiner_offset":8,"rejoiner_count":1,"checkpoint_blocks":32,"state_chunk_count":8,"link_delay_ms":10,"phases":[{"duration_ms":407,"request_count":25,"no_op_rate":896}],"rules":[{"first_phase":0,"last_phase":0,"action":"ignore","kinds":"class:batch"}]}`,
		"route longer by 70 ms":              `{"seed":215702,"size":7,"first_liar":2,"liar_count":2,"rejoiner_offset":0,"rejoiner_count":2,"checkpoint_blocks":4096,"state_chunk_count":8,"incremental_snapshots":true,"link_delay_ms":10,"phases":[{"duration_ms":1071,"request_count":1,"payment_count":200}],"rules":[],"links":[{"first_phase":0,"last_phase":0,"replicas":"others","offset":4,"count":1,"extra_delay_ms":35}]}`,
		"route longer by 156 ms":             `{"seed":3183,"size":7,"first_liar":1,"liar_count":2,"rejoiner_offset":2,"rejoiner_count":1,"checkpoint_blocks":32,"state_chunk_count":8,"link_delay_ms":10,"phases":[{"duration_ms":5756,"request_count":25}],"rules":[],"links":[{"first_phase":0,"last_phase":0,"replicas":"others","offset":3,"count":1,"extra_delay_ms":78}]}`,
		"censoring leaders after a heal":     `{"seed":3183,"size":7,"first_liar":0,"liar_count":2,"rejoiner_offset":2,"rejoiner_count":1,"checkpoint_blocks":32,"state_chunk_count":8,"link_delay_ms":10,"phases":[{"duration_ms":364,"outage":"paused","event":"rotate-keys","request_count":1,"payment_count":200,"no_op_rate":197,"own_change_interval_ms":1676},{"duration_ms":4639,"outage":"stopped","request_count":1,"payment_count":10,"no_op_rate":334},{"duration_ms":3782,"outage":"stopped","request_count":1,"no_op_rate":1654,"own_change_interval_ms":106},{"duration_ms":4569,"event":"prune","request_count":25}],"rules":[{"first_phase":0,"last_phase":3,"action":"ignore","kinds":"class:batch"},{"first_phase":0,"last_phase":3,"action":"withhold","kinds":"class:batch","peers":"leader"},{"first_phase":0,"last_phase":3,"action":"withhold","kinds":"class:control","peers":"leader"},{"first_phase":0,"last_phase":3,"action":"flood","kinds":"timeout_certificate","peers":"rejoiners","delay_ms":23},{"first_phase":0,"last_phase":3,"action":"ignore","kinds":"batch"}],"links":[{"first_phase":0,"last_phase":2,"replicas":"others","offset":6,"count":1,"uplink_mbit":99}]}`,
		"silent leader on long, lossy links": `{"seed":222014,"size":4,"first_liar":1,"liar_count":1,"rejoiner_offset":0,"rejoiner_count":1,"checkpoint_blocks":32,"state_chunk_count":8,"state_chunk_size":1024,"incremental_snapshots":true,"relays":true,"phases":[{"duration_ms":5535,"outage":"paused","request_count":1,"liar_request_count":100},{"duration_ms":35000,"request_count":400,"payment_count":200,"own_change_interval_ms":8,"rotate_own_keys":true}],"rules":[{"first_phase":0,"last_phase":1,"action":"withhold"},{"first_phase":0,"last_phase":1,"action":"replay","kinds":"certificate","peers":"leader","delay_ms":1081,"percent":74},{"first_phase":0,"last_phase":1,"action":"censor"}],"links":[{"first_phase":0,"last_phase":1,"replicas":"all","loss_percent":3,"extra_delay_ms":88}]}`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			schedule, err := ParseSchedule(text)
			if err != nil {
				t.Fatal(err)
			}
			if err := new(Bounds).CheckValues(measureSchedule(t, schedule).Values); err != nil {
				t.Errorf("%v\nreplay: %s", err, schedule.FormatReplayCommand())
			}
		})
	}
}
