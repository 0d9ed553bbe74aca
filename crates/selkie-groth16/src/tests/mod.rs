//! Every backend against known verdicts. These tests call the backends directly, because [`Verifier`] would hide a
//! combined equation that wrongly fails by verifying its proofs separately.

mod fixture;

use blstrs::{G1Projective, G2Projective, Scalar};
use ff::Field;
use fixture::{FAULTS, Fault, Fixture, to_g1};
use rand::RngExt;

use crate::portable::PortableBackend;
use crate::statement::{Candidate, Verdict};
use crate::verifier::Backend;
use crate::{Proof, Statement, Verifier, VerifyingKey};

/// One size for each strategy of a combined equation, none a multiple of the lane count.
const STRATEGY_SIZES: [usize; 5] = [3, 4, 9, 35, 131];

fn build_backends(key: &VerifyingKey) -> Vec<Box<dyn Backend>> {
    let portable: Box<dyn Backend> = Box::new(PortableBackend::new(key));
    #[cfg(target_arch = "x86_64")]
    if let Some(backend) = crate::ifma::IfmaBackend::new(key) {
        return vec![portable, Box::new(backend)];
    }
    vec![portable]
}

/// Asserts that each backend accepts `candidates` one by one, side by side and combined.
fn assert_accepted(key: &VerifyingKey, candidates: &[Candidate]) {
    for backend in build_backends(key) {
        let name = backend.get_name();
        let alone = candidates.chunks(1).flat_map(|candidate| backend.check_separately(candidate));
        assert!(alone.chain(backend.check_separately(candidates)).all(|verdict| verdict.is_ok()), "{name}");
        assert!(backend.check_combined(candidates), "{name}");
    }
}

#[test]
fn combined_equation_accepts_valid_batches_of_every_strategy() {
    let mut fixture = Fixture::new(6);
    let candidates = fixture.prove_many(512);
    for backend in build_backends(&fixture.key) {
        for size in (2..=17).chain([20, 32, 33, 63, 64, 95, 96, 97, 127, 128, 512]) {
            assert!(backend.check_combined(&candidates[..size]), "{} rejects {size} proofs", backend.get_name());
        }
    }
}

#[test]
fn combined_equation_rejects_each_fault() {
    let mut fixture = Fixture::new(2);
    let backends = build_backends(&fixture.key);
    for size in STRATEGY_SIZES {
        let valid = fixture.prove_many(size);
        for (fault, index) in FAULTS.into_iter().flat_map(|fault| [(fault, size / 3 - 1), (fault, size - 1)]) {
            let mut candidates = valid.clone();
            fixture.apply_fault(&mut candidates[index], fault).unwrap_err();
            for backend in &backends {
                assert!(!backend.check_combined(&candidates), "{}: {fault:?} at {index} of {size}", backend.get_name());
            }
        }
    }
}

#[test]
fn combined_equation_rejects_faults_that_cancel_in_a_sum() {
    let mut fixture = Fixture::new(2);
    let backends = build_backends(&fixture.key);
    let (g1_torsion, g2_torsion) = (fixture.find_g1_torsion(3), fixture.find_g2_torsion(13));
    let shift_c = |candidate: &mut Candidate, shift: G1Projective| candidate.c = (shift + candidate.c).into();
    let shift_b = |candidate: &mut Candidate, shift: G2Projective| candidate.b = (shift + candidate.b).into();
    for size in STRATEGY_SIZES {
        let mut batches = [(); 3].map(|()| fixture.prove_many(size));
        // Proofs 0 and 8 share a lane.
        let second = 8.min(size - 1);
        for (batch, shift) in batches.iter_mut().zip([to_g1(Scalar::ONE).into(), g1_torsion]) {
            shift_c(&mut batch[0], shift);
            shift_c(&mut batch[second], -shift);
        }
        shift_b(&mut batches[2][0], g2_torsion);
        shift_b(&mut batches[2][second], -g2_torsion);
        for backend in &backends {
            assert_eq!(batches.each_ref().map(|batch| backend.check_combined(batch)), [false; 3], "{size} proofs");
        }
    }
}

#[test]
fn combined_equation_rejects_the_same_fault_in_every_proof() {
    let mut fixture = Fixture::new(2);
    for size in [2, 3, 9] {
        let mut candidates = fixture.prove_many(size);
        candidates.iter_mut().for_each(|proof| proof.c = (G1Projective::from(to_g1(Scalar::ONE)) + proof.c).into());
        assert!(build_backends(&fixture.key).iter().all(|backend| !backend.check_combined(&candidates)));
    }
}

#[test]
fn separate_equations_name_each_fault_in_each_lane() {
    let mut fixture = Fixture::new(2);
    let backends = build_backends(&fixture.key);
    let valid = fixture.prove_many(9);
    for (fault, index) in FAULTS.into_iter().flat_map(|fault| (0..9).map(move |index| (fault, index))) {
        let (mut candidates, mut expected) = (valid.clone(), vec![Ok(()); 9]);
        expected[index] = fixture.apply_fault(&mut candidates[index], fault);
        // The portable backend has no lanes, so one index covers it.
        for backend in &backends[usize::from(index > 0)..] {
            assert_eq!(backend.check_separately(&candidates), expected, "{}: {fault:?}", backend.get_name());
        }
    }
}

#[test]
fn separate_equations_name_each_fault_in_large_batches() {
    let mut fixture = Fixture::new(2);
    let backend = build_backends(&fixture.key).pop().unwrap();
    let valid = fixture.prove_many(157);
    // One fault at a time, because a point outside G1 changes how the whole batch is checked.
    for (fault, index) in FAULTS.into_iter().zip((0..valid.len()).rev().step_by(17)) {
        let (mut candidates, mut expected) = (valid.clone(), vec![Ok(()); valid.len()]);
        expected[index] = fixture.apply_fault(&mut candidates[index], fault);
        assert_eq!(backend.check_separately(&candidates), expected, "{fault:?}");
    }
}

#[test]
fn each_fault_is_named_in_a_single_proof() {
    let mut fixture = Fixture::new(2);
    let backends = build_backends(&fixture.key);
    for fault in FAULTS {
        let mut candidates = fixture.prove_many(1);
        let expected = fixture.apply_fault(&mut candidates[0], fault);
        backends.iter().for_each(|backend| assert_eq!(backend.check_separately(&candidates), [expected], "{fault:?}"));
    }
}

#[test]
fn inputs_at_the_edges_of_the_signed_digits_are_accepted() {
    let mut fixture = Fixture::new(2);
    let repeat_byte = |byte| Scalar::from_bytes_le(&std::array::from_fn(|index| if index < 31 { byte } else { 0x72 }));
    let mut inputs = [0x7f, 0x80, 0x81, 0xff].map(|byte| repeat_byte(byte).unwrap()).to_vec();
    inputs.extend([Scalar::ZERO, Scalar::ONE, -Scalar::ONE, Scalar::from(128), Scalar::from(129)]);
    let candidates: Vec<_> = inputs.iter().map(|&input| fixture.prove(&[input, input])).collect();
    assert_accepted(&fixture.key, &candidates);
}

#[test]
fn the_most_inputs_that_have_tables_may_all_differ() {
    let mut fixture = Fixture::new(16);
    let prove_one = |_| {
        let inputs = [(); 16].map(|()| Scalar::random(&mut fixture.rng));
        fixture.prove(&inputs)
    };
    let candidates: Vec<_> = (0..33).map(prove_one).collect();
    assert_accepted(&fixture.key, &candidates);
}

#[test]
fn degenerate_input_bases_are_handled() {
    // Equal, opposite and zero bases make the additions exceptional, and the sum the identity.
    for padding in [0, 1, 20] {
        let bases = [Scalar::ZERO, Scalar::ONE, Scalar::ONE, -Scalar::from(2)];
        let mut fixture = Fixture::with_bases([&bases[..], &vec![Scalar::ZERO; padding]].concat());
        let candidates: Vec<_> = (0..5).map(|input| fixture.prove(&vec![Scalar::from(input); 3 + padding])).collect();
        assert_accepted(&fixture.key, &candidates);
    }
}

#[test]
fn keys_with_no_input_or_too_many_for_tables_work() {
    for input_count in [0, 17, 40] {
        let mut fixture = Fixture::new(input_count);
        let mut candidates = fixture.prove_many(5);
        assert_accepted(&fixture.key, &candidates);
        let expected = fixture.apply_fault(&mut candidates[0], Fault::NegatedB);
        for backend in build_backends(&fixture.key) {
            assert!(!backend.check_combined(&candidates));
            assert_eq!(backend.check_separately(&candidates)[0], expected);
        }
    }
}

#[test]
fn copies_of_one_proof_are_accepted() {
    let mut fixture = Fixture::new(2);
    let candidate = fixture.prove_many(1).remove(0);
    for backend in build_backends(&fixture.key) {
        assert!(STRATEGY_SIZES.iter().all(|&size| backend.check_combined(&vec![candidate.clone(); size])));
    }
}

fn verify_encoded(verifier: &Verifier, candidates: &[Candidate]) -> Vec<Verdict> {
    let encode = |Candidate { a, b, c, coefficients }: &Candidate| {
        let inputs: Vec<_> = coefficients[1..].iter().map(Scalar::to_bytes_le).collect();
        (Proof::from_points(&a.to_uncompressed(), &b.to_uncompressed(), &c.to_uncompressed()), inputs)
    };
    let encoded: Vec<_> = candidates.iter().map(encode).collect();
    let statements: Vec<_> = encoded.iter().map(|(proof, public_inputs)| Statement { proof, public_inputs }).collect();
    verifier.verify_batch(&statements)
}

#[test]
fn verdicts_stay_right_as_a_flood_starts_and_ends() {
    let mut fixture = Fixture::new(2);
    let verifiers = [Verifier::new(&fixture.key), Verifier::new_portable(&fixture.key)];
    for (size, fault_rate) in [(520, 0.0), (70, 0.03), (100, 0.01), (40, 0.5), (70, 1.0), (2, 0.5), (150, 0.0)] {
        let mut candidates = fixture.prove_many(size);
        let alter = |candidate: &mut Candidate| {
            let fault = FAULTS[fixture.rng.random_range(0..FAULTS.len())];
            if fixture.rng.random_bool(fault_rate) { fixture.apply_fault(candidate, fault) } else { Ok(()) }
        };
        let expected: Vec<_> = candidates.iter_mut().map(alter).collect();
        verifiers.iter().for_each(|verifier| assert_eq!(verify_encoded(verifier, &candidates), expected));
    }
}
