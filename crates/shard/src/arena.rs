//! A slab whose items can be [prefetched](crate::prefetch). That of the crate `slab` reads an item before it gives its address.

use std::ops::{Index, IndexMut};

use crate::prefetch::prefetch;

const TAKEN: &str = "a place is used only while it has an item";

pub struct Arena<T> {
    items: Vec<Option<T>>,
    free: Vec<u32>,
}

impl<T> Default for Arena<T> {
    fn default() -> Self {
        Arena { items: Vec::new(), free: Vec::new() }
    }
}

impl<T> Arena<T> {
    pub fn len(&self) -> usize {
        self.items.len() - self.free.len()
    }

    /// Gives the item's place.
    pub fn insert(&mut self, item: T) -> usize {
        let Some(place) = self.free.pop() else {
            self.items.push(Some(item));
            return self.items.len() - 1;
        };
        self.items[place as usize] = Some(item);
        place as usize
    }

    pub fn remove(&mut self, place: usize) -> T {
        self.free.push(place as u32);
        self.items[place].take().expect(TAKEN)
    }

    #[inline]
    pub fn get(&self, place: usize) -> Option<&T> {
        self.items.get(place)?.as_ref()
    }

    #[inline(always)]
    pub fn prefetch(&self, place: usize) {
        self.items.get(place).into_iter().for_each(prefetch);
    }

    /// With their places, in the order of those.
    pub fn iter(&self) -> impl Iterator<Item = (usize, &T)> {
        self.items.iter().enumerate().filter_map(|(place, item)| Some((place, item.as_ref()?)))
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut T> {
        self.items.iter_mut().flatten()
    }
}

impl<T> Index<usize> for Arena<T> {
    type Output = T;

    #[inline]
    fn index(&self, place: usize) -> &T {
        self.get(place).expect(TAKEN)
    }
}

impl<T> IndexMut<usize> for Arena<T> {
    #[inline]
    fn index_mut(&mut self, place: usize) -> &mut T {
        self.items[place].as_mut().expect(TAKEN)
    }
}
