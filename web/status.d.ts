// GET /status at the office, as docs/reference/status.md describes it.

interface Alarm {
  code: string;
  message: string;
  action: string;
  resend_code?: string;
  resend_until?: string | null;
}

interface Gap {
  first: number;
  last: number;
  from: string | null;
  to: string | null;
  being_sent: boolean;
}

interface Chain {
  source: string;
  state: string;
  lag_s: number | null;
  lag_basis: "clocks" | "least_delay" | null;
  lag_unknown: string | null;
  clock_offset_s: number | null;
  applied: number;
  newest: number;
  complete_through: string | null;
  gap_details: Gap[];
  catch_up: {
    missing_s: number | null;
    progress: number;
    left_s: number | null;
    limited_by: string;
  } | null;
  alarms: Alarm[];
  at_fault: string | null;
  gateways: {
    name: string;
    silent_s: number;
    diode_silent_s: number | null;
    waiting_bytes: number;
  }[];
  diodes: { state: "live" | "silent"; lag_s: number | null; loss: number; mbit: number }[];
  link: {
    files: number;
    files_lost: number;
    files_rebuilt: number;
    loss: number | null;
    mbit: number;
    share: number | null;
  };
  budget: { loss: number; outage_s: number; catch_up_s: number } | null;
  plant: {
    version: string;
    sender: string;
    nodes: number;
    nodes_down: string[];
    quorum: boolean;
    disk_free_bytes: number;
    refused_writes: number;
    unsent_bytes: number;
  } | null;
  breaks: { time: string; actor: string; reason: string }[];
  replica_details: {
    node: string;
    state: string;
    copies_later: boolean;
    copy: { copied_bytes: number; total_bytes: number; left_s: number | null } | null;
  }[];
  stored_bytes: number;
  history?: { step_s: number; lag_s: (number | null)[]; state: string[] };
}

interface Status {
  node: string;
  version: string;
  time: string;
  alarms: Alarm[];
  nodes: { name: string; up: boolean; awaited: boolean; state: string }[];
  chains: Chain[];
}
