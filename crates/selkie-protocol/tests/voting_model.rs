//! An exhaustive model of one nullifier's group: one liar, two signals, and two restarts that may lose a disk.
//!
//! With clean stops, both restartable validators begin after one, and a restart can also bring back the disk of that stop.
//!
//! It mirrors `selkie-relay`'s validator and takes its quorum sizes from the real placement code. Votes stay in flight
//! forever. The liar is implicit: it signs any vote, and answers every merge as a recovered peer that has seen nothing.

use selkie_protocol::VALIDATOR_GROUP_SIZE;
use selkie_protocol::testing::TestNetwork;
use stateright::{Checker, Model, Property};

/// Validators 0 and 1 can restart. The others are interchangeable, so each state keeps them sorted.
const RESTARTABLE_COUNT: usize = 2;
const MAX_RESTARTS: u8 = 2;
/// The claim of each restartable validator in the initial state, or at its clean stop.
const FIRST_CLAIM: Claim = Claim { number: 1, boot_nonce: 0 };
const SIGNALS: [u8; 2] = [0b01, 0b10];

/// A rule to remove, to show that the model needs it.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Weakening {
    None,
    SmallerMergeQuorum,
    CountUnrecoveredPeers,
    CountOutdatedVotes,
    KeepClaimedNumber,
    SmallerResumeQuorum,
    ResumeAfterRenumbering,
}

/// The disk with which a validator restarts.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Disk {
    Current,
    Empty,
    CopyOfCleanStop,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Claim {
    number: u8,
    boot_nonce: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Vote {
    signal: u8,
    incarnations: [u8; RESTARTABLE_COUNT],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Answer {
    peer_number: u8,
    is_recovered: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Validator {
    /// A bit for each recorded signal.
    signals: u8,
    claims: [Claim; RESTARTABLE_COUNT],
    is_recovering: bool,
    /// Whether this start has found the record of the clean stop. It stays set if that ends the recovery.
    follows_clean_stop: bool,
    /// Whether this start has voted. A second vote would name the same incarnations or newer ones, and adds nothing.
    has_voted: bool,
    votes: Vec<Vote>,
    /// What this validator has answered to the running merge of each restartable one.
    answers: [Option<Answer>; RESTARTABLE_COUNT],
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    honest: Vec<Validator>,
    restart_count: u8,
}

#[derive(Clone, Debug, PartialEq)]
enum Step {
    Vote { validator: usize, signal: u8 },
    Restart { validator: usize, disk: Disk },
    Merge { requester: usize, peer: usize },
    FinishRecovery { validator: usize },
}

struct VotingModel {
    group_size: usize,
    vote_quorum: usize,
    merge_quorum: usize,
    unrecovered_merge_quorum: usize,
    /// `None` without clean stops.
    resume_quorum: Option<usize>,
    weakening: Weakening,
}

impl State {
    fn get_number(&self, observer: usize, validator: usize) -> u8 {
        self.honest[observer].claims.get(validator).map_or(0, |claim| claim.number)
    }

    fn forget_answers(&mut self, requester: usize) {
        self.honest.iter_mut().for_each(|peer| peer.answers[requester] = None);
    }
}

impl VotingModel {
    fn new(group_size: usize, has_clean_stops: bool, weakening: Weakening) -> Self {
        let network = TestNetwork::new(group_size);
        let group = network.roster().list_cells().next().unwrap();
        let merge_quorum = group.merge_quorum() - usize::from(weakening == Weakening::SmallerMergeQuorum);
        let unrecovered_merge_quorum = group.get_unrecovered_merge_quorum();
        let resume_quorum = has_clean_stops
            .then(|| group.get_resume_quorum() - usize::from(weakening == Weakening::SmallerResumeQuorum));
        let vote_quorum = group.vote_quorum();
        Self { group_size, vote_quorum, merge_quorum, unrecovered_merge_quorum, resume_quorum, weakening }
    }

    fn list_answers(state: &State, validator: usize) -> Vec<Answer> {
        (state.honest.iter().enumerate())
            .filter_map(|(index, peer)| {
                peer.answers[validator].filter(|answer| answer.peer_number == state.get_number(validator, index))
            })
            .collect()
    }

    fn has_merged(&self, state: &State, validator: usize) -> bool {
        let answers = Self::list_answers(state, validator);
        let counts = |answer: &&Answer| answer.is_recovered || self.weakening == Weakening::CountUnrecoveredPeers;
        answers.iter().filter(counts).count() + 1 >= self.merge_quorum
            || answers.len() + 1 >= self.unrecovered_merge_quorum
    }

    fn can_finish_recovery(&self, state: &State, validator: usize) -> bool {
        let has_resume_quorum = |quorum| Self::list_answers(state, validator).len() + 1 >= quorum;
        self.has_merged(state, validator)
            || state.honest[validator].follows_clean_stop && self.resume_quorum.is_some_and(has_resume_quorum)
    }

    fn merge(&self, state: &mut State, requester: usize, peer: usize) {
        let claim = state.honest[requester].claims[requester];
        let known = &mut state.honest[peer].claims[requester];
        if claim.number > known.number {
            *known = claim;
        } else if *known != claim && self.weakening != Weakening::KeepClaimedNumber {
            state.honest[requester].claims[requester].number = known.number + 1;
            state.honest[requester].follows_clean_stop &= self.weakening == Weakening::ResumeAfterRenumbering;
            return state.forget_answers(requester);
        }
        let Validator { signals, claims, is_recovering, follows_clean_stop, .. } = state.honest[peer];
        let is_recovered = !is_recovering && !follows_clean_stop;
        state.honest[peer].answers[requester] =
            Some(Answer { peer_number: state.get_number(peer, peer), is_recovered });
        let (other, requester) = (1 - requester, &mut state.honest[requester]);
        requester.signals |= signals;
        if claims[other].number > requester.claims[other].number {
            requester.claims[other] = claims[other];
        }
    }

    /// Whether any honest votes for `signal`, with the liar's, make a certificate.
    fn has_certificate(&self, state: &State, signal: u8) -> bool {
        // Each restartable validator is absent from the certificate, or signs it in one incarnation.
        let list_choices = |index: usize| {
            state.honest[index].votes.iter().map(move |vote| Some(vote.incarnations[index])).chain([None])
        };
        list_choices(0).flat_map(|first| list_choices(1).map(move |second| [first, second])).any(|chosen| {
            let is_usable = |signer: usize, vote: &Vote| {
                let outdates = |index: usize| chosen[index].is_some_and(|number| vote.incarnations[index] > number);
                vote.signal == signal
                    && chosen.get(signer).is_none_or(|&number| number == Some(vote.incarnations[signer]))
                    && (self.weakening == Weakening::CountOutdatedVotes || !(0..RESTARTABLE_COUNT).any(outdates))
            };
            let signers = state
                .honest
                .iter()
                .enumerate()
                .filter(|(index, signer)| signer.votes.iter().any(|vote| is_usable(*index, vote)));
            signers.count() + 1 >= self.vote_quorum
        })
    }
}

impl Model for VotingModel {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let validator = Validator { claims: [FIRST_CLAIM; RESTARTABLE_COUNT], ..Validator::default() };
        let mut honest = vec![validator; self.group_size - 1];
        if self.resume_quorum.is_some() {
            for (index, validator) in honest[..RESTARTABLE_COUNT].iter_mut().enumerate() {
                validator.claims[index].number += 1;
                (validator.is_recovering, validator.follows_clean_stop) = (true, true);
            }
        }
        vec![State { honest, restart_count: 0 }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        for (index, validator) in state.honest.iter().enumerate() {
            if validator.is_recovering {
                let peers = (0..state.honest.len()).filter(|&peer| peer != index);
                steps.extend(peers.map(|peer| Step::Merge { requester: index, peer }));
                steps.extend(
                    self.can_finish_recovery(state, index).then_some(Step::FinishRecovery { validator: index }),
                );
            } else if !validator.has_voted {
                let signals = SIGNALS.into_iter().filter(|signal| validator.signals & !signal == 0);
                steps.extend(signals.map(|signal| Step::Vote { validator: index, signal }));
            }
            // By symmetry, validator 0 restarts first.
            if index < RESTARTABLE_COUNT && index <= state.restart_count.into() && state.restart_count < MAX_RESTARTS {
                let disk = if self.resume_quorum.is_some() { Disk::CopyOfCleanStop } else { Disk::Current };
                steps.extend([disk, Disk::Empty].map(|disk| Step::Restart { validator: index, disk }));
            }
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut state = state.clone();
        match step {
            Step::Vote { validator, signal } => {
                let validator = &mut state.honest[validator];
                (validator.signals, validator.has_voted) = (signal, true);
                validator.votes.push(Vote { signal, incarnations: validator.claims.map(|claim| claim.number) });
            }
            Step::Restart { validator: index, disk } => {
                state.restart_count += 1;
                state.forget_answers(index);
                let validator = &mut state.honest[index];
                match disk {
                    Disk::Current => {}
                    Disk::Empty => (validator.signals, validator.claims) = Default::default(),
                    Disk::CopyOfCleanStop => {
                        (validator.signals, validator.claims) = (0, [FIRST_CLAIM; RESTARTABLE_COUNT])
                    }
                }
                validator.follows_clean_stop = disk == Disk::CopyOfCleanStop;
                validator.claims[index] =
                    Claim { number: validator.claims[index].number + 1, boot_nonce: state.restart_count };
                (validator.is_recovering, validator.has_voted) = (true, false);
            }
            Step::Merge { requester, peer } => self.merge(&mut state, requester, peer),
            Step::FinishRecovery { validator } => {
                state.honest[validator].follows_clean_stop &= !self.has_merged(&state, validator);
                state.honest[validator].is_recovering = false;
                state.forget_answers(validator);
            }
        }
        state.honest[RESTARTABLE_COUNT..].sort_unstable();
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("one certificate", |model: &Self, state| {
                !SIGNALS.iter().all(|&signal| model.has_certificate(state, signal))
            }),
            Property::sometimes("a certificate after two recoveries", |model: &Self, state: &State| {
                state.restart_count == MAX_RESTARTS
                    && state.honest.iter().all(|validator| !validator.is_recovering)
                    && model.has_certificate(state, SIGNALS[0])
            }),
        ]
    }
}

fn check_model(group_size: usize, weakening: Weakening) -> impl Checker<VotingModel> {
    run_checker(VotingModel::new(group_size, false, weakening))
}

fn run_checker(model: VotingModel) -> impl Checker<VotingModel> {
    let VotingModel { group_size, weakening, .. } = model;
    let thread_count = std::thread::available_parallelism().map_or(1, usize::from).min(8);
    let checker = model.checker().threads(thread_count).spawn_dfs().join();
    println!("group of {group_size}, {weakening:?}: {} states", checker.unique_state_count());
    checker
}

/// Pitfall test (schedules): Two lost disks, votes in flight and a liar yield at most one certificate.
#[test]
fn no_nullifier_gets_two_certificates_in_a_small_group() {
    (5..=6).for_each(|group_size| check_model(group_size, Weakening::None).assert_properties());
}

#[test]
#[ignore = "takes many minutes and several gigabytes"]
fn no_nullifier_gets_two_certificates_in_a_large_group() {
    (7..=VALIDATOR_GROUP_SIZE).for_each(|group_size| check_model(group_size, Weakening::None).assert_properties());
}

#[test]
fn each_weakened_rule_gives_two_certificates() {
    use Weakening::*;
    for weakening in [SmallerMergeQuorum, CountUnrecoveredPeers, CountOutdatedVotes, KeepClaimedNumber] {
        check_model(VALIDATOR_GROUP_SIZE, weakening).assert_any_discovery("one certificate");
    }
}

/// Among five or seven validators, a clean stop saves no peer.
#[test]
#[ignore = "takes many minutes and several gigabytes"]
fn copies_of_clean_stops_give_no_second_certificate() {
    run_checker(VotingModel::new(6, true, Weakening::None)).assert_properties();
    run_checker(VotingModel::new(6, true, Weakening::ResumeAfterRenumbering)).assert_any_discovery("one certificate");
}

#[test]
fn smaller_quorum_after_a_clean_stop_gives_two_certificates() {
    run_checker(VotingModel::new(6, true, Weakening::SmallerResumeQuorum)).assert_any_discovery("one certificate");
}
